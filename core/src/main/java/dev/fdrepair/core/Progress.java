package dev.fdrepair.core;

import java.util.Locale;

/** What an operation or a job is doing. */
public sealed interface Progress {
  /** Returns the text that users see. */
  String getLabel();

  /** A step, in order of occurrence. No operation or job has all of them. */
  enum Phase implements Progress {
    /** No coordinator has taken the request up yet. */
    START,
    /** The shards append the marker. */
    SNAPSHOT,
    /** The workers divide the rows and merge recent writes. */
    OPEN,
    /** The workers search for keys with more than one fingerprint. */
    SCREEN,
    /** The workers count the values of those keys. */
    COUNT,
    /** Policy {@code guarded} decides the rewrites. */
    INFERENCE,
    /** Policy {@code merge} decides the rewrites. */
    CLASSES,
    VERIFY,
    CHECK,
    /** The shards replicate the files of the change. */
    STAGE,
    /** The workers confirm that the rewrites leave no violation, while the staging goes on. */
    RECHECK,
    PREPARE,
    /** The shards apply the decision. */
    COMMIT;

    @Override
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** No work can proceed until {@code cause} has ended. */
  record Waiting(String cause) implements Progress {
    @Override
    public String getLabel() {
      return "waiting: " + cause;
    }
  }
}
