package dev.fdrepair.client.admin;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.proto.OperationKind;

/** What a pass does. */
public enum PassKind {
  REPAIR,
  UNDO,
  REJECT,
  DELETE_EXCEPTIONS,
  UNDO_LOAD,
  RESOLVE,
  DELETE_RESOLUTION;

  /** Whether it is a reviewer's change, of which there can be many between two repairs. */
  public boolean isReview() {
    return switch (this) {
      case REPAIR, UNDO, UNDO_LOAD -> false;
      case REJECT, DELETE_EXCEPTIONS, RESOLVE, DELETE_RESOLUTION -> true;
    };
  }

  /** Reports a dry run whose last apply was aborted as an aborted pass. */
  public static Pass resolveAbortedApply(Pass pass) {
    return pass.getState() == Pass.State.DRY_RUN && !pass.getAbortReason().isEmpty()
        ? pass.toBuilder().setState(Pass.State.ABORTED).build()
        : pass;
  }

  /**
   * Reports a dry run that is being applied as a dry run. No other running pass has an end time.
   */
  public static Pass resolveRunningApply(Pass pass) {
    return pass.getState() == Pass.State.RUNNING && pass.getEndTimeMillis() != 0
        ? pass.toBuilder().setState(Pass.State.DRY_RUN).build()
        : pass;
  }

  public static PassKind of(Pass pass) {
    if (pass.getKind() != OperationKind.UNDO) {
      return REPAIR;
    }
    if (pass.hasLoadUndo()) {
      return UNDO_LOAD;
    }
    if (pass.hasResolution()) {
      return RESOLVE;
    }
    if (pass.getDeletedResolution() != 0) {
      return DELETE_RESOLUTION;
    }
    if (pass.getReviewedDecisionIdsCount() == 0 && !pass.hasRejectedMaxConfidence()) {
      return UNDO;
    }
    return pass.getUndonePass() == 0 ? DELETE_EXCEPTIONS : REJECT;
  }
}
