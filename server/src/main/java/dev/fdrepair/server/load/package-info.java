/** The nodes' side of a bulk load. {@link dev.fdrepair.client.load} describes the protocol. */
package dev.fdrepair.server.load;
