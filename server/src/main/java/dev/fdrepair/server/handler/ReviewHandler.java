package dev.fdrepair.server.handler;

import dev.fdrepair.server.handler.OperationHandler.StagedChange;

/**
 * Rejects decisions, resolves a group, or deletes the record of either. The rest of the repair
 * stays in effect.
 */
final class ReviewHandler implements OperationHandler {
  @Override
  public StagedChange getStagedChange() {
    return StagedChange.PATCH;
  }
}
