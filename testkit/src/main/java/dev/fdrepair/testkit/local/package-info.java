/** Runs the distributed repair code inside one process, for tests and benchmarks. */
package dev.fdrepair.testkit.local;
