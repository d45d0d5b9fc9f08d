/** The reference workload of the benchmarks. */
package dev.fdrepair.workload.insurer;
