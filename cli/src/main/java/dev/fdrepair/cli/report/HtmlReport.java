package dev.fdrepair.cli.report;

import static dev.fdrepair.cli.terminal.TerminalText.formatCount;
import static dev.fdrepair.cli.terminal.TerminalText.formatSeconds;

import com.github.mustachejava.DefaultMustacheFactory;
import com.google.common.collect.ListMultimap;
import dev.fdrepair.cli.report.Chart.Bar;
import dev.fdrepair.cli.report.ReviewSelection.Topic;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.result.RewriteView;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.LaterPasses;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.CommitCounts;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.PhaseTime;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.proto.DecisionRecord;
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
import org.jspecify.annotations.Nullable;

/** Fills the template {@code report.mustache} from a pass's statistics and rewrite log. */
public final class HtmlReport {
  private static final String TEMPLATE = "dev/fdrepair/cli/report/report.mustache";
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
      FdRepairClient client, PassLog log, Path file, boolean showsCommands) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    ListMultimap<Topic, DecisionRecord> decisions = ReviewSelection.selectDecisions(log);
    var summary = new LogSummary(decisions.values());
    scheduler.runInParallel(
        log.table().getShardCount(), shard -> log.readShard(shard).forEach(summary::addEntry));
    var report = new HtmlReport(log);
    Map<String, Object> model = report.createModel(summary);
    model.put("showsCommands", showsCommands && !log.pass().getOptions().hasTrialRules());
    LaterPasses laterPasses = LaterPasses.readPasses(client, log);
    laterPasses.findUndo().ifPresent(number -> model.put("undo", number));
    laterPasses.findSuccessor().ifPresent(number -> model.put("successor", number));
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
    model.put("tableArgument", quoteArgument(log.table().getDescriptor().getName()));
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
    model.put("totals", createTotals(pass));
    model.put("sourceCharts", Chart.listSourceCharts(statistics));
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

  /** Returns {@code text} as one word of a shell command. */
  private static String quoteArgument(String text) {
    return text.matches("[\\w.-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  private Map<String, Object> createTopicModel(
      Scheduler scheduler, ListMultimap<Topic, DecisionRecord> decisions, LogSummary summary) {
    return PassViews.readViews(
        log,
        views ->
            Map.of(
                "hasSnapshot",
                views.hasSnapshot(),
                "topics",
                createTopics(scheduler, decisions, summary, views)));
  }

  private List<TopicSection> createTopics(
      Scheduler scheduler,
      ListMultimap<Topic, DecisionRecord> decisions,
      LogSummary summary,
      PassViews views) {
    List<TopicSection> sections = new ArrayList<>();
    for (Topic topic : new TreeSet<>(decisions.keySet())) {
      List<DecisionCard> cards =
          scheduler.mapInParallel(
              decisions.get(topic),
              decision -> DecisionCard.createCard(log, views, decision, summary.getRows(decision)));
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
    return sections;
  }

  static List<Total> createTotals(Pass pass) {
    PassStatistics statistics = pass.getStatistics();
    CommitCounts counts = CommitCounts.of(pass);
    if (PassKind.of(pass) != PassKind.REPAIR) {
      // Only a repair counts the table's rows and makes decisions.
      return List.of(
          Total.of("cells rewritten", counts.rewrites()),
          Total.of("superseded", counts.rewritesSuperseded()));
    }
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
        Chart.ofCounts("Rewrites by rule", statistics.getRewritesByRuleList()),
        Chart.ofCounts("Rewrites by column", statistics.getRewritesByColumnList()),
        Chart.ofCounts("Rewrites by reason", statistics.getRewritesByReasonList()),
        Chart.of("Time per phase", phaseBars));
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
