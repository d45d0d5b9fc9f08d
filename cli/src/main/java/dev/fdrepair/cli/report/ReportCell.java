package dev.fdrepair.cli.report;

import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A cell's text. NULL and the empty string are shown as keywords, in another style. */
record ReportCell(String text, String style) {
  private static final int MAX_TEXT_LENGTH = 500;

  static ReportCell of(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      return new ReportCell(text == null ? "NULL" : "empty string", "keyword");
    }
    return new ReportCell(
        TerminalText.escapeInvisible(Abbreviations.truncateText(text, MAX_TEXT_LENGTH)), "value");
  }

  static ReportCell ofValue(@Nullable Value value) {
    return of(Objects.toString(value, null));
  }
}
