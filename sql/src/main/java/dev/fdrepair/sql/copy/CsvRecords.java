package dev.fdrepair.sql.copy;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;
import dev.fdrepair.client.load.LiteralQuoteDetector;
import dev.fdrepair.core.Value;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses COPY's CSV format. Unlike in RFC 4180, which CSV libraries implement, a quote at any
 * position of a field opens or closes a quoted section.
 */
final class CsvRecords extends CopyRecords {
  private final char quote;
  private final LiteralQuoteDetector detector;
  private boolean isQuotingDeclared;
  private long recordCount;
  private boolean hasMarkedHeader;
  private int headerQuotedFieldCount;
  private int quotedFieldCount;
  private boolean isLastFieldQuoted;

  CsvRecords(Reader reader, CopyFormat format, int fieldCount) {
    super(reader, format, format.getQuote(), fieldCount);
    quote = format.getQuote();
    detector =
        new LiteralQuoteDetector(
            format.delimiter(), Range.singleton(fieldCount), format.hasHeader() ? 1 : 0);
    isQuotingDeclared = format.statedQuote().isPresent();
  }

  @Override
  OptionalLong findAmbiguousRecord() {
    return isQuotingDeclared ? OptionalLong.empty() : detector.findAmbiguousLine();
  }

  @Override
  OptionalLong findCandidateRecord() {
    return isQuotingDeclared ? OptionalLong.empty() : detector.findCandidateLine();
  }

  /** An export marks its header. COPY TO has sent the header by then, so it marks the row. */
  @Override
  boolean isDeclaredRow() {
    return (hasMarkedHeader && quotedFieldCount < headerQuotedFieldCount)
        || (isLastFieldQuoted && quotedFieldCount == headerQuotedFieldCount + 1);
  }

  @Override
  void readEscapedText(Reader reader, StringBuilder line) throws IOException {
    int character;
    do {
      character = reader.read();
      checkFormat(character >= 0, "unterminated CSV quoted field");
      appendCharacter(line, character);
    } while (character != quote);
  }

  @Override
  List<@Nullable Value> splitLine(String line, CopyFormat format) {
    List<@Nullable Value> cells = new ArrayList<>();
    var field = new StringBuilder();
    boolean isInQuotes = false;
    boolean hasQuotes = false;
    boolean isHeader = ++recordCount == 1 && format.hasHeader();
    Set<Integer> quotedIndexes = isHeader ? new HashSet<>() : Set.of();
    quotedFieldCount = 0;
    detector.startField();
    for (int index = 0; index <= line.length(); index++) {
      if (index == line.length() || (!isInQuotes && line.charAt(index) == format.delimiter())) {
        String text = field.toString();
        quotedFieldCount += hasQuotes ? 1 : 0;
        isLastFieldQuoted = hasQuotes;
        if (isHeader && hasQuotes) {
          quotedIndexes.add(cells.size());
        }
        if (index < line.length()) {
          detector.startField();
        }
        addCell(cells, !hasQuotes && text.equals(format.nullText()) ? null : Value.of(text));
        field.setLength(0);
        hasQuotes = false;
      } else if (line.charAt(index) != quote) {
        detector.addCharacter(line.charAt(index));
        field.append(line.charAt(index));
      } else {
        detector.addQuote();
        if (!isInQuotes && hasQuotes && line.charAt(index - 1) == quote) {
          field.append(quote);
        }
        isInQuotes = !isInQuotes;
        hasQuotes = true;
      }
    }
    detector.endRecord(recordCount);
    if (isHeader) {
      headerQuotedFieldCount = quotedFieldCount;
      hasMarkedHeader = hasQuotingMark(cells, quotedIndexes, format);
      isQuotingDeclared |= hasMarkedHeader;
    }
    return cells;
  }

  /** Whether the header is that of an export which declares its quoting. */
  private static boolean hasQuotingMark(
      List<@Nullable Value> header, Set<Integer> quotedIndexes, CopyFormat format) {
    List<String> names = header.stream().map(cell -> Objects.toString(cell, "")).toList();
    CharMatcher specialCharacters = CharMatcher.anyOf("\r\n\"" + format.delimiter());
    List<Integer> plainIndexes =
        IntStream.range(0, names.size())
            .filter(index ->
                !names.get(index).isEmpty() && specialCharacters.matchesNoneOf(names.get(index)))
            .boxed()
            .toList();
    return LiteralQuoteDetector.hasQuotingMark(names, plainIndexes, quotedIndexes);
  }
}
