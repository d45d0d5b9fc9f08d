package dev.fdrepair.sql.copy;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;
import dev.fdrepair.client.load.LiteralQuoteDetector;
import dev.fdrepair.core.Value;
import java.io.IOException;
import java.io.Reader;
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
  private final CopyFormat format;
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
    this.format = format;
    quote = format.getQuote();
    detector =
        new LiteralQuoteDetector(
            format.delimiter(), Range.singleton(fieldCount), format.hasHeader() ? 1 : 0);
    isQuotingDeclared = format.statedQuote().isPresent();
  }

  @Override
  void trustQuoting() {
    isQuotingDeclared = true;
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
  void skipEscapedText() throws IOException {
    int character;
    do {
      character = readCharacter();
      checkFormat(character >= 0, "unterminated CSV quoted field");
    } while (character != quote);
  }

  @Override
  void splitLine(char[] text, int start, int end, boolean hasEscape) {
    boolean isHeader = ++recordCount == 1 && format.hasHeader();
    Set<Integer> quotedIndexes = isHeader ? new HashSet<>() : Set.of();
    quotedFieldCount = 0;
    isLastFieldQuoted = false;
    for (int index = start; index <= end; index++) {
      index = hasEscape ? addQuotableField(text, index, end) : addPlainField(text, index, end);
      if (isLastFieldQuoted) {
        quotedFieldCount++;
        if (isHeader) {
          quotedIndexes.add(getCells().size() - 1);
        }
      }
    }
    if (!isQuotingDeclared) {
      detector.endRecord(recordCount);
    }
    if (isHeader) {
      headerQuotedFieldCount = quotedFieldCount;
      hasMarkedHeader = hasQuotingMark(getCells(), quotedIndexes, format);
      isQuotingDeclared |= hasMarkedHeader;
    }
  }

  /** Adds a field of a record without quotes, and returns the index after it. */
  private int addPlainField(char[] text, int start, int recordEnd) {
    int end = findDelimiter(start, recordEnd);
    if (!isQuotingDeclared) {
      detector.addField(text, start, end - start, /* isQuoted= */ false);
    }
    addPlainCell(start, end);
    return end;
  }

  /** Adds a field without its quoting, and returns the index after it. */
  private int addQuotableField(char[] text, int start, int recordEnd) {
    if (!isQuotingDeclared) {
      detector.startField();
    }
    boolean isInQuotes = false;
    int lastQuoteIndex = -1;
    int cellEnd = start;
    int index = start;
    for (; index < recordEnd && (isInQuotes || text[index] != format.delimiter()); index++) {
      char character = text[index];
      if (!isQuotingDeclared) {
        detector.addCharacter(character);
      }
      if (character != quote) {
        text[cellEnd++] = character;
        continue;
      }
      if (!isInQuotes && lastQuoteIndex >= 0 && lastQuoteIndex == index - 1) {
        text[cellEnd++] = quote;
      }
      isInQuotes = !isInQuotes;
      lastQuoteIndex = index;
    }
    isLastFieldQuoted = lastQuoteIndex >= 0;
    if (isLastFieldQuoted) {
      addCell(start, cellEnd - start);
    } else {
      addPlainCell(start, cellEnd);
    }
    return index;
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
