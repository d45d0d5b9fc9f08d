package dev.fdrepair.rpc;

/** Receives the duration of each client request that a node has served. It must not block. */
@FunctionalInterface
public interface RequestObserver {
  void recordRequest(String method, long durationNanos, boolean isSuccess);
}
