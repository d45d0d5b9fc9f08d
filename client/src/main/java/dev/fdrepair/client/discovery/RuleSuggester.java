package dev.fdrepair.client.discovery;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.core.rules.RulesParser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes rules for a table. It finds them in samples, and counts their violations in all rows.
 */
public record RuleSuggester(FdRepairClient client, String table) {
  /** The time grows with the cube of the column count. */
  private static final int MAX_COLUMN_COUNT = 200;

  private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");

  private static final int UNIFORM_ROW_COUNT = 20_000;

  /**
   * A column whose values repeat less often in the uniform sample gets a sample of whole groups.
   */
  private static final int MIN_REPEAT_COUNT = 2_000;

  private static final int SAMPLED_GROUP_COUNT = 300;
  private static final int MAX_GROUP_SAMPLE_ROWS = 4_000;
  private static final int MAX_SAMPLED_KEY_BYTES = 256;

  /** The whole table may have this much more minority cells than the sample predicts. */
  private static final double SAMPLING_TOLERANCE = 0.01;

  /** Three columns have at most this many times the errors of two, and a few more by chance. */
  private static final double MAX_ERROR_RATIO = 2;

  private static final int CHANCE_ERROR_COUNT = 3;

  private static final double MAX_MINORITY_SHARE = 0.2;
  private static final double MAX_EXCEPTION_SHARE = 0.03;

  /**
   * One proposed rule, with its support in the whole table.
   *
   * @param rule a line of a rules file
   * @param rows the rows that are in a group
   * @param minorityRows those of them that differ from their group's most frequent value
   */
  public record Suggestion(
      String rule, boolean approximate, long rows, long minorityRows, long violatingGroups) {
    /**
     * Whether so many rows are exceptions that a pass would spend most of its time on withholding
     * their conflicts.
     */
    public boolean hasManyExceptions() {
      return approximate && minorityRows > MAX_EXCEPTION_SHARE * rows;
    }
  }

  /** Blocks. It needs only the role reader, and changes nothing. */
  public List<Suggestion> suggestRules(Consumer<String> phaseListener) {
    Table rows = client.openTable(table);
    Schema schema = rows.getSchema();
    RowLimits.checkLimit(
        "the column count of a table whose rules are suggested",
        schema.getColumnCount(),
        MAX_COLUMN_COUNT);
    phaseListener.accept("sampling");
    DependencyFinder finder;
    try (TableView view = rows.pinVersion()) {
      finder = readSamples(view, schema);
    }
    phaseListener.accept("searching");
    List<Dependency> candidates = finder.findDependencies();
    // A statement of a rules file is one line, so it cannot name such a column.
    candidates.removeIf(candidate -> LINE_BREAK.matchesAnyOf(formatRule(schema, candidate, false)));
    Map<Dependency, RuleViolations> counts = new HashMap<>();
    List<Dependency> selected =
        Dependency.removeImplied(Dependency.removeFineComposites(candidates));
    // A refuted candidate may have displaced a true one, which is then counted too.
    while (!counts.keySet().containsAll(selected)) {
      countViolations(
          schema,
          selected.stream().filter(candidate -> !counts.containsKey(candidate)).toList(),
          counts,
          phaseListener);
      candidates.removeAll(findFalseComposites(counts));
      selected = Dependency.removeImplied(Dependency.removeFineComposites(candidates));
    }
    return selected.stream()
        .flatMap(rule -> confirmCandidate(schema, rule, requireNonNull(counts.get(rule))).stream())
        .toList();
  }

  /**
   * A sample cannot tell errors from the few exceptions of a near dependency, but all rows can.
   * Errors violate a composite at most about as often as the worst exact rule of one column.
   */
  private static List<Dependency> findFalseComposites(Map<Dependency, RuleViolations> counts) {
    long singleCount =
        counts.entrySet().stream()
            .filter(entry ->
                !entry.getKey().isComposite() && !isApproximate(entry.getKey(), entry.getValue()))
            .mapToLong(entry -> entry.getValue().getMinorityCells())
            .max()
            .orElse(Long.MAX_VALUE);
    double maxCount = CHANCE_ERROR_COUNT + MAX_ERROR_RATIO * singleCount;
    return counts.entrySet().stream()
        .filter(entry ->
            entry.getKey().isComposite()
                && (entry.getValue().getMinorityCells() > maxCount
                    || isApproximate(entry.getKey(), entry.getValue())))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void countViolations(
      Schema schema,
      List<Dependency> candidates,
      Map<Dependency, RuleViolations> counts,
      Consumer<String> phaseListener) {
    for (List<Dependency> batch : Lists.partition(candidates, RulesParser.MAX_RULE_COUNT)) {
      String text =
          batch.stream()
              .map(candidate -> formatRule(schema, candidate, candidate.isApproximate()))
              .collect(Collectors.joining("\n"));
      ViolationReport report =
          client
              .getPassClient()
              .countViolations(table, text, phase -> phaseListener.accept("confirming: " + phase));
      if (report.getOmitsSamples()) {
        throw new FdRepairException(
            ErrorCode.LIMIT_EXCEEDED,
            "counting the violations of "
                + batch.size()
                + " candidates exceeds the nodes' memory budget; start them with a larger --memory");
      }
      for (int index = 0; index < batch.size(); index++) {
        counts.put(batch.get(index), report.getRules(index));
      }
    }
  }

  private DependencyFinder readSamples(TableView view, Schema schema) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    double share = Math.min(1, (double) UNIFORM_ROW_COUNT / Math.max(1, view.count(Filter.ALL)));
    List<int[]> hashedRows = new ArrayList<>();
    // By column, the keys with the least hashes. They are a uniform choice among its sampled
    // values.
    List<TreeMap<Integer, Value>> keysByColumn =
        Stream.generate(TreeMap<Integer, Value>::new).limit(schema.getColumnCount()).toList();
    try (RowCursor cursor = view.scanSample(share)) {
      for (Row row : cursor) {
        int[] hashes = Sample.hashRow(row.values());
        hashedRows.add(hashes);
        for (int column = 0; column < hashes.length; column++) {
          offerKey(keysByColumn.get(column), hashes[column], row.values().get(column));
        }
      }
    }
    var uniform = new Sample(hashedRows, schema.getColumnCount());
    scheduler.runInParallel(schema.getColumnCount(), uniform::getGroups);
    List<Integer> sparseColumns =
        IntStream.range(0, share < 1 ? schema.getColumnCount() : 0)
            .filter(column ->
                !schema.keyColumns().equals(List.of(column)) && !keysByColumn.get(column).isEmpty())
            .filter(column -> Sample.countRepeats(uniform.getGroups(column)) < MIN_REPEAT_COUNT)
            .boxed()
            .toList();
    List<Sample> samples =
        scheduler.mapInParallel(
            sparseColumns,
            column -> readGroups(view, schema, column, keysByColumn.get(column).values()));
    return new DependencyFinder(
        scheduler,
        schema,
        uniform,
        Maps.toMap(sparseColumns, column -> samples.get(sparseColumns.indexOf(column))));
  }

  private static void offerKey(TreeMap<Integer, Value> keys, int hash, @Nullable Value value) {
    if (value != null
        && hash != Sample.MISSING
        && value.getLength() <= MAX_SAMPLED_KEY_BYTES
        && (keys.size() < SAMPLED_GROUP_COUNT || hash < keys.lastKey())) {
      keys.put(hash, value);
      if (keys.size() > SAMPLED_GROUP_COUNT) {
        keys.pollLastEntry();
      }
    }
  }

  private static Sample readGroups(
      TableView view, Schema schema, int column, Collection<Value> keys) {
    List<int[]> rows = new ArrayList<>();
    try (RowCursor cursor =
        view.scan(
            Scan.ALL
                .withFilter(
                    Filter.in(
                        schema.getColumnName(column), keys.stream().map(Value::toString).toList()))
                .withLimit(MAX_GROUP_SAMPLE_ROWS))) {
      cursor.forEach(row -> rows.add(Sample.hashRow(row.values())));
    }
    return new Sample(rows, schema.getColumnCount());
  }

  /**
   * A row that differs from its group makes at least one pair conflict, so the sample's share is an
   * upper bound.
   */
  private static boolean isApproximate(Dependency candidate, RuleViolations counts) {
    return candidate.isApproximate()
        || getMinorityShare(counts) > candidate.conflictShare() + SAMPLING_TOLERANCE;
  }

  private static double getMinorityShare(RuleViolations counts) {
    return (double) counts.getMinorityCells() / Math.max(1, counts.getApplicableRows());
  }

  private static Optional<Suggestion> confirmCandidate(
      Schema schema, Dependency candidate, RuleViolations counts) {
    boolean isApproximate = isApproximate(candidate, counts);
    return getMinorityShare(counts) > MAX_MINORITY_SHARE
        ? Optional.empty()
        : Optional.of(
            new Suggestion(
                formatRule(schema, candidate, isApproximate),
                isApproximate,
                counts.getApplicableRows(),
                counts.getMinorityCells(),
                counts.getViolatingGroups()));
  }

  private static String formatRule(Schema schema, Dependency dependency, boolean isApproximate) {
    return RulesFormatter.formatDependency(
        schema, dependency.determinant(), dependency.dependent(), isApproximate);
  }
}
