/** The Java client. {@link dev.fdrepair.client.FdRepairClient} is its entry point. */
package dev.fdrepair.client;
