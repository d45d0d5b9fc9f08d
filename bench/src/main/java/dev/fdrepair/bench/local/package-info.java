/** Runs the repair module's jobs on a generated table, with all workers in one process. */
package dev.fdrepair.bench.local;
