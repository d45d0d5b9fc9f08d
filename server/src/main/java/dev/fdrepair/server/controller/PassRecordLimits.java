package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.server.controller.proto.DecideOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Bounds the text that a decision stores, so that its command fits in the log. Totals stay exact.
 */
record PassRecordLimits(int maxCountListBytes, int maxMessageListLength) {
  /** Enough for the most rules of a file, at 120 bytes each. */
  static final PassRecordLimits DEFAULT = new PassRecordLimits(256 << 10, 32_000);

  /**
   * For a full catalog. Each table has passes that cannot be archived until later ones replace
   * them.
   */
  static final PassRecordLimits REDUCED = new PassRecordLimits(4 << 10, 2_000);

  void limitDecision(DecideOperation.Builder decision) {
    decision.setAbortReason(
        Abbreviations.abbreviateText(decision.getAbortReason(), maxMessageListLength));
    if (decision.hasStatistics()) {
      decision.setStatistics(limitStatistics(decision.getStatistics()));
    }
    if (decision.getStatistics().hasRemoved()) {
      decision
          .getStatisticsBuilder()
          .setRemoved(DEFAULT.limitStatistics(decision.getStatistics().getRemoved()));
    }
  }

  PassStatistics limitStatistics(PassStatistics statistics) {
    return statistics.toBuilder()
        .clearRewritesByRule()
        .addAllRewritesByRule(limitCounts(statistics.getRewritesByRuleList()))
        .clearRewritesByColumn()
        .addAllRewritesByColumn(limitCounts(statistics.getRewritesByColumnList()))
        .clearRewritesBySource()
        .addAllRewritesBySource(limitCounts(statistics.getRewritesBySourceList()))
        .clearRewritesByOrigin()
        .addAllRewritesByOrigin(limitCounts(statistics.getRewritesByOriginList()))
        .clearSuggestions()
        .addAllSuggestions(
            takePrefix(statistics.getSuggestionsList(), String::length, maxMessageListLength))
        .clearLimitViolations()
        .addAllLimitViolations(limitMessages(statistics.getLimitViolationsList()))
        .clearSuspectedFalseRules()
        .addAllSuspectedFalseRules(limitMessages(statistics.getSuspectedFalseRulesList()))
        .build();
  }

  private List<NamedCount> limitCounts(List<NamedCount> counts) {
    return takePrefix(counts, NamedCount::getSerializedSize, maxCountListBytes);
  }

  /**
   * The result is empty only if {@code messages} is, because a message blocks a dry run's apply.
   */
  private List<String> limitMessages(List<String> messages) {
    List<String> kept = new ArrayList<>(takePrefix(messages, String::length, maxMessageListLength));
    if (kept.size() < messages.size()) {
      int laterCount = messages.size() - kept.size() - 1;
      kept.add(
          Abbreviations.abbreviateText(messages.get(kept.size()), Abbreviations.MAX_LABEL_LENGTH));
      if (laterCount > 0) {
        kept.add("and " + laterCount + " more");
      }
    }
    return kept;
  }

  private static <T> List<T> takePrefix(List<T> items, ToIntFunction<T> measure, long maxSize) {
    long size = 0;
    for (int index = 0; index < items.size(); index++) {
      size += measure.applyAsInt(items.get(index));
      if (size > maxSize) {
        return items.subList(0, index);
      }
    }
    return items;
  }
}
