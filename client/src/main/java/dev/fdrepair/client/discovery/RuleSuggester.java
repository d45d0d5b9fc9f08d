package dev.fdrepair.client.discovery;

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
import java.util.List;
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
    List<Suggestion> suggestions = new ArrayList<>();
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
        confirmCandidate(schema, batch.get(index), report.getRules(index))
            .ifPresent(suggestions::add);
      }
    }
    return suggestions;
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
    Sample uniform = Sample.shuffleRows(hashedRows);
    List<Integer> sparseColumns =
        IntStream.range(0, share < 1 ? schema.getColumnCount() : 0)
            .filter(column ->
                !schema.keyColumns().equals(List.of(column)) && !keysByColumn.get(column).isEmpty())
            .filter(column ->
                uniform.findGroups(List.of(column)).stream()
                        .mapToInt(group -> group.length - 1)
                        .sum()
                    < MIN_REPEAT_COUNT)
            .boxed()
            .toList();
    List<Sample> samples =
        scheduler.mapInParallel(
            sparseColumns,
            column ->
                readGroups(view, schema.getColumnName(column), keysByColumn.get(column).values()));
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

  private static Sample readGroups(TableView view, String column, Collection<Value> keys) {
    List<int[]> rows = new ArrayList<>();
    try (RowCursor cursor =
        view.scan(
            Scan.ALL
                .withFilter(Filter.in(column, keys.stream().map(Value::toString).toList()))
                .withLimit(MAX_GROUP_SAMPLE_ROWS))) {
      cursor.forEach(row -> rows.add(Sample.hashRow(row.values())));
    }
    return Sample.shuffleRows(rows);
  }

  /**
   * A row that differs from its group makes at least one pair conflict, so the sample's share is an
   * upper bound.
   */
  private static Optional<Suggestion> confirmCandidate(
      Schema schema, Dependency candidate, RuleViolations counts) {
    double minorityShare =
        (double) counts.getMinorityCells() / Math.max(1, counts.getApplicableRows());
    boolean isApproximate =
        candidate.isApproximate() || minorityShare > candidate.conflictShare() + SAMPLING_TOLERANCE;
    return minorityShare > MAX_MINORITY_SHARE
            || (isApproximate && candidate.determinant().size() > 1)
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
