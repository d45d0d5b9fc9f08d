/**
 * The cluster's logical time, which orders edits across shards. It counts milliseconds on the
 * nodes' monotonic clocks, and never reads a wall clock.
 */
package dev.fdrepair.server.time;
