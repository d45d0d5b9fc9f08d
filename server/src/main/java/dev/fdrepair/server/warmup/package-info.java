/** Has the JVM compile the repair code before a node's first pass. */
package dev.fdrepair.server.warmup;
