package dev.fdrepair.rpc.exchange;

import java.util.List;

/** The workers of one exchange, as seen by worker {@code localIndex}. */
record WorkerGroup(long exchangeId, List<Integer> nodeIds, int localIndex) {}
