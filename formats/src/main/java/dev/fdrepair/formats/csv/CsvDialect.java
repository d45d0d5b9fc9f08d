package dev.fdrepair.formats.csv;

import com.google.common.base.CharMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The syntax of CSV fields. It formats them too, because the CSV library has no escape character.
 *
 * @param quote the quote character or {@link CsvOptions#NO_QUOTE}
 * @param escape the character before a literal quote; equal to {@code quote} if quotes are doubled
 * @param nullValue the field that is NULL, with its quotes if it has any
 * @param bareEscape what a cell has for an escape character that escapes nothing: {@code escape} or
 *     {@link #BARE_ESCAPE_MARK}
 * @param escapesOnlyInQuotes whether {@code escape} is literal in an unquoted field that is read
 */
public record CsvDialect(
    char delimiter,
    char quote,
    char escape,
    String nullValue,
    char bareEscape,
    boolean escapesOnlyInQuotes) {
  /** A Unicode noncharacter. */
  static final char BARE_ESCAPE_MARK = '\uFFFE';

  CsvDialect(
      char delimiter, char quote, char escape, String nullValue, boolean escapesOnlyInQuotes) {
    this(delimiter, quote, escape, nullValue, escape, escapesOnlyInQuotes);
  }

  public CsvDialect withEscapeMark(boolean isEnabled) {
    return new CsvDialect(
        delimiter,
        quote,
        escape,
        nullValue,
        isEnabled ? BARE_ESCAPE_MARK : escape,
        escapesOnlyInQuotes);
  }

  public boolean hasEscape() {
    return escape != quote;
  }

  /** Whether {@code character} is literal only between quotes or after the escape character. */
  boolean isSpecial(int character) {
    return character == delimiter
        || character == quote
        || character == escape
        || character == '\n'
        || character == '\r';
  }

  boolean isNullQuoted() {
    return nullValue.length() > 1 && nullValue.charAt(0) == quote && nullValue.endsWith("" + quote);
  }

  /** Returns {@code nullValue} without its quotes. */
  String getNullText() {
    return isNullQuoted() ? nullValue.substring(1, nullValue.length() - 1) : nullValue;
  }

  /** Throws INVALID_INPUT if {@code nullValue} would not be parsed as one literal field. */
  void checkNullValue() {
    if (CharMatcher.anyOf("\r\n" + delimiter + quote).matchesAnyOf(getNullText())
        || (getNullText() + escape).contains("" + escape + escape)
        || (isNullQuoted() && hasSpecialCharacter(getNullText()))) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a --null-value without a delimiter, line break, inner quote or escape sequence, but got '"
              + nullValue
              + "'");
    }
  }

  /** Appends the field for {@code cell}. White space is quoted, because blank rows are skipped. */
  void appendField(@Nullable String cell, StringBuilder output) {
    appendField(cell, false, output);
  }

  void appendField(@Nullable String cell, boolean prefersQuotes, StringBuilder output) {
    if (cell == null) {
      output.append(nullValue);
    } else if (quote == CsvOptions.NO_QUOTE) {
      appendUnquoted(cell, output);
    } else if (prefersQuotes
        || hasSpecialCharacter(cell)
        || removeMarks(cell).equals(nullValue)
        || (!cell.isEmpty() && CharMatcher.whitespace().matchesAllOf(cell))) {
      appendQuoted(cell, output);
    } else {
      output.append(removeMarks(cell));
    }
  }

  /** Returns the indexes of the {@code names} that are not empty and are valid without quotes. */
  List<Integer> findPlainNames(List<String> names) {
    return IntStream.range(0, names.size())
        .filter(index -> !names.get(index).isEmpty() && !hasSpecialCharacter(names.get(index)))
        .boxed()
        .toList();
  }

  public String removeMarks(String cell) {
    return cell.replace(bareEscape, escape);
  }

  private void appendQuoted(String cell, StringBuilder output) {
    output.append(quote);
    for (int index = 0; index < cell.length(); index++) {
      char character = cell.charAt(index);
      if (character == quote || character == escape) {
        output.append(escape);
      }
      output.append(character == bareEscape ? escape : character);
    }
    output.append(quote);
  }

  private void appendUnquoted(String cell, StringBuilder output) {
    if (hasSpecialCharacter(cell) && !hasEscape()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "--quote none cannot write the delimiter or a line break without --escape");
    }
    if (!hasSpecialCharacter(cell) && removeMarks(cell).equals(nullValue)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "with --quote none, this text would be read as NULL; pass another --null-value");
    }
    for (int index = 0; index < cell.length(); index++) {
      if (isSpecial(cell.charAt(index))) {
        output.append(escape);
      }
      output.append(cell.charAt(index) == bareEscape ? escape : cell.charAt(index));
    }
  }

  private boolean hasSpecialCharacter(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if (isSpecial(cell.charAt(index))) {
        return true;
      }
    }
    return false;
  }
}
