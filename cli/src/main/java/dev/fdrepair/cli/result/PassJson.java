package dev.fdrepair.cli.result;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.CommitCounts;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassList;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.load.proto.LoadUndoCounts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON form of passes. Scripts depend on these names. */
public final class PassJson {
  private PassJson() {}

  /** Returns a mutable map, to which a command may add its own fields. */
  public static Map<String, @Nullable Object> toJson(Pass pass) {
    Map<String, @Nullable Object> json = new LinkedHashMap<>();
    json.put("pass", pass.getNumber());
    json.put("state", TerminalText.formatConstant(pass.getState()));
    json.put("abort_reason", Strings.emptyToNull(pass.getAbortReason()));
    json.put("retryable", pass.getRetryable());
    json.put("kind", TerminalText.formatConstant(PassKind.of(pass)));
    json.put("policy", TerminalText.formatConstant(pass.getOptions().getPolicy()));
    json.put("rules_version", pass.getRulesVersion());
    json.put("scheduled", pass.getScheduled());
    json.put("snapshot_retained", pass.getSnapshotRetained());
    json.put("start_time", TerminalText.formatTime(pass.getStartTimeMillis()));
    json.put("seconds", pass.getSeconds());
    json.put("attempts", pass.getAttemptCount());
    json.put("phase", pass.getState() == Pass.State.RUNNING ? pass.getPhase() : null);
    CommitCounts counts = CommitCounts.of(pass);
    if (pass.getKind() == OperationKind.UNDO) {
      json.put("undone_pass", pass.getUndonePass() == 0 ? null : pass.getUndonePass());
      json.put(
          "decision_ids",
          pass.getReviewedDecisionIdsList().stream().map(PassLog::formatId).toList());
      json.put("cells_restored", counts.rewrites());
      json.put("cells_skipped", counts.cellsSkipped());
      json.put("schedule_disabled", pass.getScheduleDisabled());
    }
    if (pass.hasRejectedMaxConfidence()) {
      json.put("max_confidence", PassLog.toDecimal(pass.getRejectedMaxConfidence()));
    }
    if (pass.hasResolution()) {
      json.put("rule", pass.getResolution().getRule());
      json.put("key", List.copyOf(pass.getResolution().getKeyList()));
      json.put("value", pass.getResolution().getValue());
    }
    if (pass.getDeletedResolution() != 0) {
      json.put("deleted_resolution", pass.getDeletedResolution());
    }
    if (pass.hasLoadUndo()) {
      LoadUndoCounts rows = pass.getStatistics().getLoadUndo();
      json.put("undone_load", pass.getLoadUndo().getLoad());
      json.put("undone_file", Strings.emptyToNull(pass.getLoadUndo().getFile()));
      ImmutableMap.of(
              "rewrites_reverted", rows.getRevertedRewrites(),
              "rows_deleted", rows.getDeletedRows(),
              "rows_restored", rows.getRestoredRows(),
              "rows_skipped", rows.getSkippedRows())
          .forEach((name, count) -> json.put(name, pass.getCountsPending() ? null : count));
    }
    addRewrites(json, pass.getStatistics(), counts);
    addCosts(json, pass.getStatistics());
    return json;
  }

  public static Object toJson(PassList list) {
    return new HistoryJson(
        list.getPassesList().stream().<Object>map(PassJson::toJson).toList(),
        toScheduleJson(list.getScheduleIntervalMillis()));
  }

  /** Describes a schedule, which is off if {@code intervalMillis} is 0. */
  public static Object toScheduleJson(long intervalMillis) {
    return new ScheduleJson(
        intervalMillis > 0, intervalMillis > 0 ? intervalMillis / 1000.0 : null);
  }

  private static void addRewrites(
      Map<String, @Nullable Object> json, PassStatistics statistics, CommitCounts counts) {
    json.put("rows", statistics.getRows());
    json.put("rewrites", counts.rewrites());
    json.put("rewrites_by_rule", toMap(statistics.getRewritesByRuleList()));
    json.put("rewrites_by_column", toMap(statistics.getRewritesByColumnList()));
    json.put("rewrites_by_reason", toMap(statistics.getRewritesByReasonList()));
    json.put("source_column", Strings.emptyToNull(statistics.getSourceColumn()));
    json.put("rewrites_by_source", toMap(statistics.getRewritesBySourceList()));
    json.put("rewrites_by_origin", toMap(statistics.getRewritesByOriginList()));
    json.put("rewrites_superseded", counts.rewritesSuperseded());
    json.put("cells_nulled", statistics.getCellsNulled());
    json.put("client_edits_rewritten", statistics.getClientEditsRewritten());
    json.put("edits_spread", statistics.getEditsSpread());
    json.put("decisions", statistics.getDecisions());
    json.put("uncertain_decisions", statistics.getUncertainDecisions());
    json.put("ties", statistics.getTies());
    json.put("withheld_decisions", statistics.getWithheldDecisions());
    json.put("suspected_false_rules", List.copyOf(statistics.getSuspectedFalseRulesList()));
    json.put("limit_violations", List.copyOf(statistics.getLimitViolationsList()));
    json.put("suggestions", List.copyOf(statistics.getSuggestionsList()));
  }

  private static void addCosts(Map<String, @Nullable Object> json, PassStatistics statistics) {
    json.put("incremental", statistics.getIncremental());
    json.put("plan", Strings.emptyToNull(statistics.getPlan()));
    json.put("rounds", statistics.getRounds());
    json.put("bytes_shipped", statistics.getBytesShipped());
    json.put("max_node_bytes_received", statistics.getMaxNodeBytesReceived());
    json.put("mean_node_bytes_received", statistics.getMeanNodeBytesReceived());
    json.put(
        "phases",
        statistics.getPhasesList().stream()
            .map(phase ->
                new PhaseJson(
                    phase.getName(),
                    phase.getSeconds(),
                    phase.getRounds(),
                    phase.getBytesShipped(),
                    phase.getBusySeconds(),
                    phase.getMaxBusySeconds()))
            .toList());
  }

  private static Map<String, Long> toMap(List<NamedCount> counts) {
    Map<String, Long> map = new LinkedHashMap<>();
    counts.forEach(count -> map.put(count.getName(), count.getCount()));
    return map;
  }

  record PhaseJson(
      String name,
      double seconds,
      int rounds,
      long bytesShipped,
      double busySeconds,
      double maxBusySeconds) {}

  record HistoryJson(List<Object> passes, Object schedule) {}

  record ScheduleJson(boolean scheduled, @Nullable Double everySeconds) {}
}
