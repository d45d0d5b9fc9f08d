/** Times point reads, point writes and scans through the Java client, SQL and PostgreSQL. */
package dev.fdrepair.bench.access;
