package dev.fdrepair.bench.job;

import java.util.Map;

/**
 * The requests that a benchmark's clients send together.
 *
 * @param workload the result of {@link WorkloadOptions#toArguments}
 * @param readRate the reads per second of all clients
 * @param writeRate the writes per second of all clients
 */
record RequestPlan(
    String table,
    Map<String, String> workload,
    int readRate,
    int writeRate,
    int clientCount,
    boolean usesSql) {}
