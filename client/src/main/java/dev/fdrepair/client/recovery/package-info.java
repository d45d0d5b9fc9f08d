/** Recovery from the permanent loss of nodes. */
package dev.fdrepair.client.recovery;
