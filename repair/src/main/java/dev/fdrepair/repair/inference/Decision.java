package dev.fdrepair.repair.inference;

import dev.fdrepair.core.table.RewriteReason;

/** Why this stage gave a cell its value. */
enum Decision {
  MOST_VOTES(RewriteReason.VOTE, "most votes"),
  MOST_PROBABLE(
      RewriteReason.VOTE,
      "most probable value, given the row's other cells and the table's errors"),
  WEIGHTED_VOTES(RewriteReason.VOTE, "most votes, weighted by each source's observed accuracy"),
  KEY_RECOVERED(
      RewriteReason.KEY_RECOVERY, "the row's dependents contradict the old key and match this one"),
  KEY_UNKNOWN(
      RewriteReason.DETACH, "the row's dependents contradict the old key and identify no other"),
  PLACEHOLDER(RewriteReason.PLACEHOLDER, "the rows with this key have no dominant dependent value");

  private final RewriteReason reason;
  private final String phrase;

  Decision(RewriteReason reason, String phrase) {
    this.reason = reason;
    this.phrase = phrase;
  }

  RewriteReason getReason() {
    return reason;
  }

  String getPhrase() {
    return phrase;
  }
}
