package dev.fdrepair.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.fdrepair.client.table.proto.ColumnText;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.core.Schema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One decision with names in place of indexes, as {@code decisions} and its SQL view show it.
 *
 * @param key the determinant cells of the conflict's principal group
 * @param chosen the values that the decision gives its cells, by column
 * @param rewrites 0 if the decision was withheld under an approximate rule
 */
public record DecisionLine(
    String id,
    double confidence,
    double expectedDamage,
    String rule,
    List<String> key,
    Map<String, @Nullable String> chosen,
    Map<String, @Nullable String> secondBest,
    long rewrites,
    long cellsNulled,
    long editsOverruled,
    long editsSpread,
    boolean tie) {
  /** The names of the elements of {@link #toCells}. */
  public static final List<String> COLUMN_NAMES =
      List.of(
          "id",
          "confidence",
          "expected_damage",
          "rule",
          "key",
          "chosen",
          "second_best",
          "rewrites",
          "cells_nulled",
          "edits_overruled",
          "edits_spread",
          "tie");

  public static DecisionLine of(PassLog log, DecisionRecord decision) {
    Schema schema = log.table().getSchema();
    return new DecisionLine(
        PassLog.formatId(decision.getId()),
        requireNonNull(PassLog.toDecimal(decision.getConfidence())),
        requireNonNull(PassLog.toDecimal(decision.getExpectedDamage())),
        log.getRuleText(decision.getRuleIndex()),
        List.copyOf(decision.getKeyList()),
        nameCells(schema, decision.getChosenList()),
        nameCells(schema, decision.getSecondBestList()),
        decision.getRewrites(),
        decision.getCellsNulled(),
        decision.getEditsOverruled(),
        decision.getEditsSpread(),
        decision.getTie());
  }

  /** Returns a row of scalars, in which the key and the values are written as SQL literals. */
  public List<Object> toCells() {
    return List.of(
        id,
        confidence,
        expectedDamage,
        rule,
        formatKey(),
        formatValues(chosen),
        formatValues(secondBest),
        rewrites,
        cellsNulled,
        editsOverruled,
        editsSpread,
        tie);
  }

  /** Returns text such as {@code 'gold', '2'}. */
  public String formatKey() {
    return key.stream().map(DecisionLine::quoteValue).collect(joining(", "));
  }

  /** Returns text such as {@code city = 'Salem', zip = NULL}. */
  public static String formatValues(Map<String, @Nullable String> valuesByColumn) {
    return valuesByColumn.entrySet().stream()
        .map(cell -> cell.getKey() + " = " + quoteValue(cell.getValue()))
        .collect(joining(", "));
  }

  private static String quoteValue(@Nullable String value) {
    return value == null ? "NULL" : "'" + value.replace("'", "''") + "'";
  }

  private static Map<String, @Nullable String> nameCells(Schema schema, List<ColumnText> cells) {
    Map<String, @Nullable String> valuesByColumn = new LinkedHashMap<>();
    cells.forEach(cell ->
        valuesByColumn.put(
            schema.getColumnName(cell.getColumn()), cell.hasValue() ? cell.getValue() : null));
    return valuesByColumn;
  }
}
