package dev.fdrepair.rpc.relay;

/** The path to node {@code targetId}. Its first hop is that node itself or a relay. */
record Route(int targetId, int firstHopId) {
  static Route createDirect(int targetId) {
    return new Route(targetId, targetId);
  }

  boolean isDirect() {
    return firstHopId == targetId;
  }
}
