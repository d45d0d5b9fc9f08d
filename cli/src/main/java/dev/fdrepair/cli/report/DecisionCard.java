package dev.fdrepair.cli.report;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.cli.result.ReviewText;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.DecisionLine;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.GroupFilter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One decision with some of its rewritten rows, side by side with other rows of its group.
 *
 * @param severity the style of the confidence
 * @param groupKey the whole key of the group, or no cell if it is unknown
 */
record DecisionCard(
    String id,
    String confidence,
    String severity,
    String rule,
    String key,
    String chosen,
    String secondBest,
    List<String> notes,
    boolean isRejectable,
    List<String> headings,
    List<RowView> rows,
    List<Value> groupKey) {
  static final int MAX_REWRITTEN_ROWS = 4;

  private static final int MAX_OTHER_ROWS = 4;
  private static final int MAX_SCANNED_ROWS = 200;
  private static final int MAX_CONTEXT_COLUMNS = 3;
  private static final double HIGH_CONFIDENCE = 0.99;

  /** A cell with its new value, if the pass rewrote it in the card's decision or in another. */
  record CellView(ReportCell before, @Nullable ReportCell after, boolean isOwnRewrite) {}

  /**
   * {@code dependent} is the cell of the rule's dependent before the pass, which came from {@code
   * origin}.
   */
  record RowView(Key key, @Nullable Value dependent, List<CellView> cells, String origin) {}

  DecisionCard withOrigins(Function<RowView, String> originFinder) {
    return new DecisionCard(
        id,
        confidence,
        severity,
        rule,
        key,
        chosen,
        secondBest,
        notes,
        isRejectable,
        headings,
        rows.stream()
            .map(row ->
                new RowView(row.key(), row.dependent(), row.cells(), originFinder.apply(row)))
            .toList(),
        groupKey);
  }

  /**
   * Reads the rows of {@code decision} from the {@code views} of its pass.
   *
   * @param rewritesByKey the log entries of the rewritten rows to show
   */
  static DecisionCard createCard(
      PassLog log,
      PassViews views,
      DecisionRecord decision,
      Map<Key, List<RewriteEntry>> rewritesByKey) {
    Schema schema = log.table().getSchema();
    Map<Key, Row> rows =
        new LinkedHashMap<>(views.before().getAll(List.copyOf(rewritesByKey.keySet())));
    List<Value> groupKey = findGroupKey(log, decision, rows.values());
    findOtherRows(log, views.before(), decision, groupKey, rewritesByKey.keySet())
        .forEach(row -> rows.put(getKey(schema, row), row));
    Map<Key, Row> repairedRows = views.after().getAll(List.copyOf(rows.keySet()));
    List<Integer> columns = selectColumns(log, decision, Iterables.concat(rewritesByKey.values()));
    DecisionLine line = DecisionLine.of(log, decision);
    List<String> notes = new ArrayList<>(ReviewText.listNotes(line));
    if (line.rewrites() > 0) {
      notes.addFirst(TerminalText.formatCount(line.rewrites(), "cell"));
    }
    return new DecisionCard(
        line.id(),
        TerminalText.formatConfidence(line.confidence()),
        getSeverity(line.confidence()),
        line.rule(),
        TerminalText.escapeInvisible(line.formatKey()),
        TerminalText.escapeInvisible(DecisionLine.formatValues(line.chosen())),
        TerminalText.escapeInvisible(DecisionLine.formatValues(line.secondBest())),
        notes,
        line.rewrites() > 0,
        Lists.transform(columns, schema::getColumnName),
        rows.entrySet().stream()
            .map(row ->
                createRow(
                    row.getKey(),
                    log.rules().get(decision.getRuleIndex()).dependent(),
                    row.getValue(),
                    repairedRows.getOrDefault(row.getKey(), row.getValue()),
                    columns,
                    rewritesByKey.getOrDefault(row.getKey(), List.of())))
            .toList(),
        groupKey);
  }

  /** A decision has only the start of a long key, whose rest its {@code rewrittenRows} have. */
  private static List<Value> findGroupKey(
      PassLog log, DecisionRecord decision, Collection<Row> rewrittenRows) {
    List<Integer> columns = log.rules().get(decision.getRuleIndex()).determinant();
    for (Row row : rewrittenRows) {
      List<Value> key =
          columns.stream().flatMap(column -> Stream.ofNullable(row.values().get(column))).toList();
      if (ReviewMessages.encodeKey(key).equals(decision.getKeyList())) {
        return key;
      }
    }
    return decision.getKeyCount() == columns.size()
        ? Lists.transform(decision.getKeyList(), Value::of)
        : List.of();
  }

  /** Returns a few rows of the group, beginning with one for each of its dependent's values. */
  private static List<Row> findOtherRows(
      PassLog log,
      TableView view,
      DecisionRecord decision,
      List<Value> groupKey,
      Set<Key> shownKeys) {
    Schema schema = log.table().getSchema();
    Rule rule = log.rules().get(decision.getRuleIndex());
    if (groupKey.isEmpty()) {
      return List.of();
    }
    Filter filter = GroupFilter.createFilter(schema, rule, groupKey);
    List<Row> rows =
        view.scan(Scan.ALL.withFilter(filter).withLimit(MAX_SCANNED_ROWS)).toList().stream()
            .filter(row -> !shownKeys.contains(getKey(schema, row)))
            .sorted(Comparator.comparing(row -> getKey(schema, row), PassLog.KEY_ORDER))
            .toList();
    Map<@Nullable Value, Row> firstRowsByValue = new LinkedHashMap<>();
    rows.forEach(row -> firstRowsByValue.putIfAbsent(row.values().get(rule.dependent()), row));
    return Stream.concat(firstRowsByValue.values().stream(), rows.stream())
        .distinct()
        .limit(MAX_OTHER_ROWS)
        .toList();
  }

  /** Returns the key, the determinant, the decided columns, a few related ones and the source. */
  private static List<Integer> selectColumns(
      PassLog log, DecisionRecord decision, Iterable<RewriteEntry> rewrites) {
    Schema schema = log.table().getSchema();
    Rule rule = log.rules().get(decision.getRuleIndex());
    Set<Integer> columns = new LinkedHashSet<>(schema.keyColumns());
    columns.addAll(rule.determinant());
    columns.add(rule.dependent());
    rewrites.forEach(rewrite -> columns.add(rewrite.column()));
    Stream<Rule> relatedRules =
        Stream.concat(
            log.rules().stream().filter(other -> other.listColumns().contains(rule.dependent())),
            log.rules().stream().filter(other -> other.determinant().equals(rule.determinant())));
    columns.addAll(
        relatedRules
            .flatMap(other -> other.listColumns().stream())
            .distinct()
            .filter(column -> !columns.contains(column))
            .limit(MAX_CONTEXT_COLUMNS)
            .toList());
    int sourceColumn = schema.columnNames().indexOf(log.pass().getStatistics().getSourceColumn());
    if (sourceColumn >= 0) {
      columns.add(sourceColumn);
    }
    return List.copyOf(columns);
  }

  private static RowView createRow(
      Key key,
      int dependent,
      Row row,
      Row repairedRow,
      List<Integer> columns,
      List<RewriteEntry> rewrites) {
    Map<Integer, RewriteEntry> rewritesByColumn = Maps.uniqueIndex(rewrites, RewriteEntry::column);
    List<CellView> cells = new ArrayList<>();
    for (int column : columns) {
      RewriteEntry rewrite = rewritesByColumn.get(column);
      Value oldValue = rewrite == null ? row.values().get(column) : rewrite.oldValue();
      Value newValue = rewrite == null ? repairedRow.values().get(column) : rewrite.newValue();
      cells.add(
          new CellView(
              ReportCell.ofValue(oldValue),
              Objects.equals(oldValue, newValue) ? null : ReportCell.ofValue(newValue),
              rewrite != null));
    }
    RewriteEntry rewrite = rewritesByColumn.get(dependent);
    return new RowView(
        key, rewrite == null ? row.values().get(dependent) : rewrite.oldValue(), cells, "");
  }

  private static Key getKey(Schema schema, Row row) {
    return new Key(
        schema.keyColumns().stream()
            .map(column -> requireNonNull(row.values().get(column)))
            .toList());
  }

  private static String getSeverity(double confidence) {
    if (confidence >= HIGH_CONFIDENCE) {
      return "low";
    }
    return confidence >= Rule.MIN_APPROXIMATE_CONFIDENCE ? "medium" : "high";
  }
}
