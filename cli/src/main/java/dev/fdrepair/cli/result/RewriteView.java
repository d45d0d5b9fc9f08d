package dev.fdrepair.cli.result;

import static dev.fdrepair.cli.terminal.TerminalText.quoteCell;

import com.google.common.collect.Lists;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Explanation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One rewrite with names in place of indexes, as {@code explain} and {@code report} show it.
 *
 * @param decision why the new value won
 * @param rules the rules that formed the class or gave evidence
 * @param values the most frequent values of the class
 * @param supportingRows the keys of a few rows that had the new value
 */
public record RewriteView(
    int pass,
    String time,
    List<String> key,
    String column,
    @Nullable String oldValue,
    @Nullable String newValue,
    String reason,
    String rule,
    boolean superseded,
    String classId,
    long classCells,
    String decision,
    List<String> rules,
    List<CountedValue> values,
    String decisionId,
    @Nullable Double confidence,
    boolean spreadsEdit,
    List<List<String>> supportingRows) {
  public static RewriteView of(PassLog log, RewriteEntry entry) {
    return of(log, entry, List.of());
  }

  public static RewriteView of(PassLog log, RewriteEntry entry, List<Key> supportingKeys) {
    Explanation explanation = entry.explanation();
    return new RewriteView(
        entry.pass(),
        TerminalText.formatTime(log.pass().getEndTimeMillis()),
        entry.key().values().stream().map(Value::toString).toList(),
        log.table().getSchema().getColumnName(entry.column()),
        decodeCell(entry.oldValue()),
        decodeCell(entry.newValue()),
        entry.reason().getLabel(),
        log.getRuleText(entry.ruleIndex()),
        entry.superseded(),
        PassLog.formatId(entry.classId()),
        explanation.cellCount(),
        explanation.decision(),
        explanation.ruleIndexes().stream().map(log::getRuleText).toList(),
        explanation.topValues().stream()
            .map(value -> new CountedValue(decodeCell(value.value()), value.count()))
            .toList(),
        PassLog.formatId(entry.decisionId()),
        PassLog.toDecimal(entry.confidence()),
        entry.spreadsEdit(),
        supportingKeys.stream()
            .map(key -> key.values().stream().map(Value::toString).toList())
            .toList());
  }

  public String toText() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Pass %d at %s changed %s from %s to %s"
            .formatted(pass, time, column, quoteCell(oldValue), quoteCell(newValue)));
    lines.add("  reason  " + reason + (decision.isEmpty() ? "" : ": " + decision));
    Stream.concat(Stream.of(rule), rules.stream())
        .filter(text -> !text.isEmpty())
        .distinct()
        .forEach(text -> lines.add("  rule    " + text));
    if (!values.isEmpty()) {
      lines.add("  class   " + classId + " with " + TerminalText.formatCount(classCells, "cell"));
      lines.add("  values  " + CountedValue.formatValues(values));
    }
    if (!supportingRows.isEmpty()) {
      lines.add(
          "  support rows such as "
              + String.join("; ", Lists.transform(supportingRows, ReviewText::quoteKey)));
    }
    if (confidence != null) {
      lines.add(
          "  Part of decision %s, with confidence %s."
              .formatted(decisionId, TerminalText.formatConfidence(confidence)));
    }
    if (spreadsEdit) {
      lines.add("  The new value is a client's edit of another row.");
    }
    if (superseded) {
      lines.add("  A later write had replaced the cell by the time of the commit.");
    }
    return TerminalText.joinLines(lines);
  }

  private static @Nullable String decodeCell(@Nullable Value value) {
    return value == null ? null : value.toString();
  }
}
