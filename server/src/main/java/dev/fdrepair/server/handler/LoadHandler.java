package dev.fdrepair.server.handler;

/** Upserts the segments that a client has staged. */
final class LoadHandler implements OperationHandler {
  @Override
  public StagedChange getStagedChange() {
    return StagedChange.LOAD;
  }
}
