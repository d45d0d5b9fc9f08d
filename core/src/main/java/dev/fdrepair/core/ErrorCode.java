package dev.fdrepair.core;

/** The kinds of failure. Constants travel between processes by name, so names never change. */
public enum ErrorCode {
  /** A file, an argument or a request is malformed. */
  INVALID_INPUT(false),
  INVALID_RULES(false),
  UNKNOWN_COLUMN(false),
  DUPLICATE_KEY(false),
  TABLE_NOT_FOUND(false),
  TABLE_EXISTS(false),
  /** A pass, a node or a file does not exist. */
  NOT_FOUND(false),
  /** A cell, row, message or rule set exceeds its stated limit. */
  LIMIT_EXCEEDED(false),
  UNSUPPORTED(false),
  /** The table's state does not permit the request. */
  FAILED_PRECONDITION(false),
  /** The requested table version or snapshot is no longer retained. */
  VERSION_EXPIRED(false),
  UNAUTHENTICATED(false),
  PERMISSION_DENIED(false),
  /** The operation was aborted and changed nothing. */
  ABORTED(false),
  /** The message belongs to an attempt that a later attempt has replaced. */
  FENCED(false),
  /** Another operation holds the table's lock. */
  TABLE_LOCKED(true),
  /** The request was not executed, because the table has more shards than its sender knew. */
  SHARD_SPLIT(true),
  /** The request was not executed, because this replica does not lead its group. */
  NOT_LEADER(true),
  /** The request was not executed, because a bounded queue is full. */
  OVERLOADED(true),
  /** The request was not executed, because a node or a quorum is unreachable. */
  UNAVAILABLE(true),
  /** The connection closed after the request was sent. It may have been executed. */
  CONNECTION_LOST(true),
  /** No response arrived before the timeout. The request may have been executed. */
  TIMEOUT(true),
  /** A write's retries were exhausted. It may or may not have been applied. */
  OUTCOME_UNKNOWN(false),
  /** A file failed its checksum or format check. */
  CORRUPT_DATA(true),
  /** A disk operation failed, for example because the disk is full. */
  IO_ERROR(true),
  INTERNAL(false);

  private final boolean retryable;

  ErrorCode(boolean retryable) {
    this.retryable = retryable;
  }

  /** Whether repeating an idempotent request, possibly on another node, can succeed. */
  public boolean isRetryable() {
    return retryable;
  }
}
