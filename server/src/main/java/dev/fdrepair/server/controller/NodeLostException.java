package dev.fdrepair.server.controller;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/** The end of a job's attempt through the loss of single nodes, while the others kept running. */
public final class NodeLostException extends FdRepairException {
  public NodeLostException(String message) {
    super(ErrorCode.UNAVAILABLE, message);
  }
}
