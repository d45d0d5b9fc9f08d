package dev.fdrepair.cli.report;

import static dev.fdrepair.cli.terminal.TerminalText.formatCount;
import static dev.fdrepair.cli.terminal.TerminalText.formatSeconds;

import com.github.mustachejava.DefaultMustacheFactory;
import com.google.common.collect.ListMultimap;
import dev.fdrepair.cli.report.ReviewSelection.Topic;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.result.RewriteView;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.CommitCounts;
import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.PhaseTime;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.io.StagedOutput;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Fills the template {@code report.mustache} from a pass's statistics and rewrite log. */
public final class HtmlReport {
  private static final String TEMPLATE = "dev/fdrepair/cli/report/report.mustache";
  private static final int VISIBLE_BAR_COUNT = 8;
  private static final int VISIBLE_RISKIEST_COUNT = 3;

  private final PassLog log;
  private final Pass pass;
  private final PassStatistics statistics;

  private HtmlReport(PassLog log) {
    this.log = log;
    this.pass = log.pass();
    this.statistics = pass.getStatistics();
  }

  /** {@code showsCommands} is false for a table that will not exist when the report is read. */
  public static void writeReport(
      Scheduler scheduler, PassLog log, Path file, boolean showsCommands) {
    ListMultimap<Topic, DecisionRecord> decisions = ReviewSelection.selectDecisions(log);
    var summary = new LogSummary(decisions.values());
    scheduler.runInParallel(
        log.table().getShardCount(), shard -> log.readShard(shard).forEach(summary::addEntry));
    var report = new HtmlReport(log);
    Map<String, Object> model = report.createModel(summary);
    model.put("showsCommands", showsCommands);
    model.putAll(report.createTopicModel(scheduler, decisions, summary));
    var page = new StringWriter();
    new DefaultMustacheFactory().compile(TEMPLATE).execute(page, model);
    try (StagedOutput output = StagedOutput.createFile(file)) {
      Files.writeString(output.getPath(), page.toString());
      output.commit();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Map<String, Object> createModel(LogSummary summary) {
    Map<String, Object> model = new HashMap<>();
    model.put("table", log.table().getDescriptor().getName());
    model.put("pass", pass.getNumber());
    model.put("isDryRun", pass.getState() == Pass.State.DRY_RUN);
    model.put("kind", PassText.describeKind(pass));
    model.put("policy", TerminalText.formatConstant(pass.getOptions().getPolicy()));
    model.put("duration", formatSeconds(pass.getSeconds()));
    model.put("rulesVersion", pass.getRulesVersion());
    model.put("startTime", TerminalText.formatTime(pass.getStartTimeMillis()));
    model.put("limitViolations", List.copyOf(statistics.getLimitViolationsList()));
    model.put("suspectedFalseRules", List.copyOf(statistics.getSuspectedFalseRulesList()));
    model.put("suggestions", List.copyOf(statistics.getSuggestionsList()));
    model.put("totals", createTotals());
    if (statistics.getRewritesBySourceCount() > 0) {
      String column = statistics.getSourceColumn();
      model.put(
          "sourceCharts",
          List.of(
              Chart.of(
                  "Overwritten cells by " + column,
                  createBars(statistics.getRewritesBySourceList())),
              Chart.of(
                  "Values that one " + column + " alone spread to other rows",
                  createBars(statistics.getRewritesByOriginList()))));
    }
    model.put("charts", createCharts());
    model.put("hasRewrites", statistics.getRewrites() > 0);
    model.put("samples", summary.getSamples().stream().map(entry -> createRow(entry, 1)).toList());
    model.put(
        "classes",
        summary.getLargestClasses().stream()
            .map(largest -> createRow(largest.firstEntry(), largest.rewriteCount()))
            .toList());
    return model;
  }

  /** The shards may have released a committed pass's snapshot that the catalog still lists. */
  private Map<String, Object> createTopicModel(
      Scheduler scheduler, ListMultimap<Topic, DecisionRecord> decisions, LogSummary summary) {
    if (pass.getSnapshotRetained()) {
      try {
        return Map.of(
            "hasSnapshot",
            true,
            "topics",
            createTopics(scheduler, decisions, summary, /* hasSnapshot= */ true));
      } catch (FdRepairException failure) {
        if (failure.getCode() != ErrorCode.VERSION_EXPIRED
            || pass.getState() != Pass.State.COMMITTED) {
          throw failure;
        }
      }
    }
    return Map.of(
        "hasSnapshot",
        false,
        "topics",
        createTopics(scheduler, decisions, summary, /* hasSnapshot= */ false));
  }

  private List<TopicSection> createTopics(
      Scheduler scheduler,
      ListMultimap<Topic, DecisionRecord> decisions,
      LogSummary summary,
      boolean hasSnapshot) {
    List<TopicSection> sections = new ArrayList<>();
    try (TableView before = openView(log.table()::openBeforePass, hasSnapshot);
        TableView after = openView(log.table()::openAfterPass, hasSnapshot)) {
      for (Topic topic : new TreeSet<>(decisions.keySet())) {
        List<DecisionCard> cards =
            scheduler.mapInParallel(
                decisions.get(topic),
                decision ->
                    DecisionCard.createCard(
                        log, before, after, decision, summary.getRows(decision)));
        int visibleCount =
            Math.min(cards.size(), topic == Topic.RISKIEST ? VISIBLE_RISKIEST_COUNT : 1);
        sections.add(
            new TopicSection(
                topic.title,
                formatCount(topic.total.applyAsLong(statistics)),
                cards.subList(0, visibleCount),
                cards.subList(visibleCount, cards.size()),
                visibleCount < cards.size()));
      }
    }
    return sections;
  }

  /**
   * Without the pass's snapshot, the cells that a decision did not rewrite come from the live
   * table.
   */
  private TableView openView(IntFunction<TableView> snapshotOpener, boolean hasSnapshot) {
    return hasSnapshot ? snapshotOpener.apply(pass.getNumber()) : log.table().pinVersion();
  }

  private List<Total> createTotals() {
    CommitCounts counts = CommitCounts.of(pass);
    return List.of(
        Total.of("rows", statistics.getRows()),
        Total.of("cells rewritten", counts.rewrites()),
        Total.of("uncertain", statistics.getUncertainDecisions()),
        Total.of("ties", statistics.getTies()),
        Total.of("edits overruled", statistics.getClientEditsRewritten()),
        Total.of("edits spread", statistics.getEditsSpread()),
        Total.of("cells set to NULL", statistics.getCellsNulled()),
        Total.of("superseded", counts.rewritesSuperseded()));
  }

  private List<Chart> createCharts() {
    List<PhaseTime> phases =
        statistics.getPhasesList().stream()
            .sorted(Comparator.comparingDouble(PhaseTime::getSeconds).reversed())
            .toList();
    List<Bar> phaseBars =
        phases.stream()
            .map(phase ->
                Bar.of(
                    phase.getName(),
                    formatSeconds(phase.getSeconds()),
                    phase.getSeconds() / phases.getFirst().getSeconds()))
            .toList();
    return List.of(
        Chart.of("Rewrites by rule", createBars(statistics.getRewritesByRuleList())),
        Chart.of("Rewrites by column", createBars(statistics.getRewritesByColumnList())),
        Chart.of("Rewrites by reason", createBars(statistics.getRewritesByReasonList())),
        Chart.of("Time per phase", phaseBars));
  }

  private static List<Bar> createBars(List<NamedCount> descendingCounts) {
    return descendingCounts.stream()
        .map(count ->
            Bar.of(
                count.getName(),
                formatCount(count.getCount()),
                (double) count.getCount() / descendingCounts.getFirst().getCount()))
        .toList();
  }

  private RewriteRow createRow(RewriteEntry entry, long rewriteCount) {
    RewriteView view = RewriteView.of(log, entry);
    List<Vote> votes =
        view.values().stream()
            .map(value -> new Vote(ReportCell.of(value.value()), formatCount(value.count())))
            .toList();
    return new RewriteRow(
        view,
        String.join(", ", view.key()),
        ReportCell.of(view.oldValue()),
        ReportCell.of(view.newValue()),
        formatCount(view.classCells()),
        formatCount(rewriteCount),
        votes);
  }

  record TopicSection(
      String title,
      String total,
      List<DecisionCard> cards,
      List<DecisionCard> collapsedCards,
      boolean hasCollapsedCards) {}

  record Total(String label, String amount) {
    static Total of(String label, @Nullable Long count) {
      return new Total(label, count == null ? PassText.UNKNOWN_COUNT : formatCount(count));
    }
  }

  record Chart(String title, List<Bar> bars, List<Bar> collapsedBars, boolean hasCollapsedBars) {
    static Chart of(String title, List<Bar> bars) {
      int visibleCount = Math.min(VISIBLE_BAR_COUNT, bars.size());
      return new Chart(
          title,
          bars.subList(0, visibleCount),
          bars.subList(visibleCount, bars.size()),
          visibleCount < bars.size());
    }
  }

  record Bar(String label, String amount, long widthPercent) {
    static Bar of(String label, String amount, double shareOfLargest) {
      return new Bar(label, amount, Math.round(100 * shareOfLargest));
    }
  }

  record Vote(ReportCell cell, String amount) {}

  record RewriteRow(
      RewriteView view,
      String key,
      ReportCell before,
      ReportCell after,
      String cellCount,
      String rewriteCount,
      List<Vote> votes) {}
}
