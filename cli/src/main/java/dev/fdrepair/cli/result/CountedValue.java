package dev.fdrepair.cli.result;

import static java.util.stream.Collectors.joining;

import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.admin.proto.GroupSample;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cell's text, or NULL, with its count in a group or class. */
public record CountedValue(@Nullable String value, long count) {
  static List<CountedValue> listValues(GroupSample group) {
    return group.getValuesList().stream()
        .map(
            value -> new CountedValue(value.hasValue() ? value.getValue() : null, value.getCount()))
        .toList();
  }

  /** Returns text such as {@code 'Austin' (12), NULL (1)}. */
  static String formatValues(List<CountedValue> values) {
    return values.stream()
        .map(value ->
            TerminalText.quoteCell(value.value)
                + " ("
                + TerminalText.formatCount(value.count)
                + ")")
        .collect(joining(", "));
  }
}
