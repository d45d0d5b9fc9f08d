package dev.fdrepair.server.handler;

/**
 * Replaces each shard's table by a part of its parent's. The shards keep the earlier versions, so a
 * reader that has pinned one is not disturbed.
 */
final class SplitHandler implements OperationHandler {
  @Override
  public boolean replacesStore() {
    return true;
  }
}
