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
final class PassRecordLimits {
  /** Enough for the most rules of a file, at 120 bytes each. */
  private static final int MAX_COUNT_LIST_BYTES = 256 << 10;

  private static final int MAX_MESSAGE_LIST_LENGTH = 32_000;

  private PassRecordLimits() {}

  static void limitDecision(DecideOperation.Builder decision) {
    decision.setAbortReason(
        Abbreviations.abbreviateText(decision.getAbortReason(), MAX_MESSAGE_LIST_LENGTH));
    if (decision.hasStatistics()) {
      decision.setStatistics(limitStatistics(decision.getStatistics()));
    }
  }

  static PassStatistics limitStatistics(PassStatistics statistics) {
    return statistics.toBuilder()
        .clearRewritesByRule()
        .addAllRewritesByRule(limitCounts(statistics.getRewritesByRuleList()))
        .clearRewritesByColumn()
        .addAllRewritesByColumn(limitCounts(statistics.getRewritesByColumnList()))
        .clearRewritesBySource()
        .addAllRewritesBySource(limitCounts(statistics.getRewritesBySourceList()))
        .clearSuggestions()
        .addAllSuggestions(
            takePrefix(statistics.getSuggestionsList(), String::length, MAX_MESSAGE_LIST_LENGTH))
        .clearLimitViolations()
        .addAllLimitViolations(limitMessages(statistics.getLimitViolationsList()))
        .clearSuspectedFalseRules()
        .addAllSuspectedFalseRules(limitMessages(statistics.getSuspectedFalseRulesList()))
        .build();
  }

  private static List<NamedCount> limitCounts(List<NamedCount> counts) {
    return takePrefix(counts, NamedCount::getSerializedSize, MAX_COUNT_LIST_BYTES);
  }

  /**
   * The result is empty only if {@code messages} is, because a message blocks a dry run's apply.
   */
  private static List<String> limitMessages(List<String> messages) {
    List<String> kept =
        new ArrayList<>(takePrefix(messages, String::length, MAX_MESSAGE_LIST_LENGTH));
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
