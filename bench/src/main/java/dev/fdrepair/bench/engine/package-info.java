/**
 * Benchmarks of the repair algorithm alone, with all workers in one process. They count the payload
 * bytes of the exchange rounds; sockets, replication and the commit are not part of them.
 */
package dev.fdrepair.bench.engine;
