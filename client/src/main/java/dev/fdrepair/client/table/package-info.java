/**
 * The row API: reads, writes, scans and rewrite logs of one table. {@link
 * dev.fdrepair.client.table.Table} is its entry point, and {@code rows.proto} specifies its
 * messages.
 */
package dev.fdrepair.client.table;
