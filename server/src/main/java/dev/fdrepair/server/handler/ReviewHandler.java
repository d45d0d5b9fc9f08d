package dev.fdrepair.server.handler;

/** Rejects decisions or deletes exceptions. The rest of the repair stays in effect. */
final class ReviewHandler implements OperationHandler {
  @Override
  public StagedChange getStagedChange() {
    return StagedChange.PATCH;
  }
}
