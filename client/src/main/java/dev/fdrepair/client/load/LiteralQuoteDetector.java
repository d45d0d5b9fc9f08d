package dev.fdrepair.client.load;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Finds CSV records that could be several rows between two literal quotes. Not thread-safe.
 *
 * <p>A record is a candidate if two or more of its lines, and the majority, have the field count of
 * a row. It is ambiguous unless those lines differ from all records of the input, in the type of
 * their first field or in the character after each delimiter. See {@code
 * journal/design/ambiguous-csv.md}.
 */
public final class LiteralQuoteDetector {
  /**
   * A candidate must differ in one more respect per this many fields in its rows, or per as many as
   * the input has records.
   */
  private static final int FIELDS_PER_DIFFERENCE = 16;

  /** Rows differ from fewer records by chance, so a single difference needs further evidence. */
  private static final int MIN_RECORD_COUNT = 16;

  /** A quote after a longer number, such as a postal code, is no inch mark. */
  private static final int MAX_SIZE_DIGIT_COUNT = 3;

  /** Fewer records of several lines can all be accidents. */
  private static final int MIN_MULTILINE_RECORD_COUNT = 3;

  private static final int MAX_ADDRESS_LENGTH = 256;

  private static final long LAYOUT_MULTIPLIER = 1_000_003;

  // The type of a first field is a combination of these bits. A set of types has the bit 1 << type.
  private static final int HAS_DIGIT = 1;
  private static final int HAS_LETTER = 2;

  /** Only codes and numbers have a fixed format, so this bit counts only beside a digit. */
  private static final int HAS_SYMBOL = 4;

  private static final int IS_QUOTED = 8;

  private static final int NUMBER_TYPES = (1 << HAS_DIGIT) | (1 << (HAS_DIGIT | HAS_SYMBOL));

  // What follows a delimiter.
  private static final int BEFORE_TEXT = 1;
  private static final int BEFORE_SPACE = 2;
  private static final int BEFORE_LINE_END = 4;

  /**
   * Describes the lines of a record that have the field count of a row.
   *
   * @param firstFieldTypes those of the lines that start between quotes
   * @param delimiterStyles those of the delimiters between quotes
   * @param hasInchMark whether a quote after the first line follows a small number
   * @param isAligned whether the fields of all those lines are as long as those of the first line
   * @param hasCellShape whether it has a line that is no row, or an address
   */
  private record Candidate(
      int firstFieldTypes,
      int delimiterStyles,
      int rowCount,
      boolean hasInchMark,
      boolean isAligned,
      boolean hasCellShape,
      boolean isFirstFieldMultiline) {}

  private enum Delimiter {
    NONE,
    QUOTED,
    UNQUOTED
  }

  private final char delimiter;
  private final Range<Integer> validFieldCounts;
  private final long lastHeaderLine;

  private final Map<Candidate, Long> firstLineByCandidate = new HashMap<>();
  private int inputFirstFieldTypes;
  private int inputDelimiterStyles = BEFORE_TEXT;
  private long recordCount;
  private long quotedRecordCount;
  private long multilineRecordCount;
  private long candidateRecordCount;

  private int lineCount;
  private int rowCount;
  private int recordFirstFieldType;
  private int quotedFirstFieldTypes;
  private int quotedDelimiterStyles;
  private int unquotedDelimiterStyles;
  private boolean hasQuotedSeparator;
  private boolean isFirstFieldMultiline;
  private boolean hasInchMark;
  private boolean isAligned;

  /** The record's first characters from its first quote on. */
  private final char[] quotedText = new char[MAX_ADDRESS_LENGTH];

  private int quotedTextLength;
  private long firstLineLayout;

  /** The digits that directly precede the next character. */
  private int digitCount;

  /** The kind of the previous character, if it is a delimiter. */
  private Delimiter previousDelimiter = Delimiter.NONE;

  /** A hash of the lengths of the line's fields, to which each character adds 1. */
  private long lineLayout;

  private int lineFieldCount;
  private int lineFirstFieldType;
  private int lineDelimiterStyles;
  private boolean isLineBlank;

  /**
   * The runs of quotes in the line's first field. A run is the same before and after unescaping.
   */
  private int lineQuoteRunCount;

  private boolean followsQuote;

  /** A record that starts on or before {@code lastHeaderLine} is checked, but is no row. */
  public LiteralQuoteDetector(
      char delimiter, Range<Integer> validFieldCounts, long lastHeaderLine) {
    this.delimiter = delimiter;
    this.validFieldCounts = validFieldCounts;
    this.lastHeaderLine = lastHeaderLine;
  }

  /**
   * Returns whether a header declares that the quotes of its file are not literal, as fdrepair's
   * CSV writer does. The mark is a pair of quotes around the first name that is valid without them,
   * or around a padded one. Quotes around all names are no mark: they say nothing about the rows.
   *
   * @param plainIndexes the ascending indexes of the {@code names} that are valid without quotes
   */
  public static boolean hasQuotingMark(
      List<String> names, List<Integer> plainIndexes, Set<Integer> quotedIndexes) {
    if (quotedIndexes.containsAll(plainIndexes)) {
      return plainIndexes.size() <= 1;
    }
    return plainIndexes.stream()
        .filter(quotedIndexes::contains)
        .anyMatch(index ->
            index.equals(plainIndexes.getFirst())
                || !names.get(index).equals(names.get(index).strip()));
  }

  /** Adds a field from which the parser has removed the quoting. */
  public void addField(char[] buffer, int offset, int length, boolean isQuoted) {
    startField();
    if (isQuoted) {
      addQuote();
    }
    int relevantLength = isQuoted || lineFieldCount == 1 ? length : Math.min(length, 1);
    for (int index = offset; index < offset + relevantLength; index++) {
      addCharacter(buffer[index]);
    }
    lineLayout += length - relevantLength;
    if (isQuoted) {
      addQuote();
    }
  }

  /** Starts the first field of a record, or one after a delimiter that is not between quotes. */
  public void startField() {
    addDelimiterStyle(BEFORE_TEXT);
    digitCount = 0;
    previousDelimiter = lineFieldCount == 0 ? Delimiter.NONE : Delimiter.UNQUOTED;
    startLineField();
  }

  private void startLineField() {
    lineFieldCount++;
    lineLayout *= LAYOUT_MULTIPLIER;
  }

  /** Adds a character that is not escaped. A delimiter or line break is between quotes. */
  public void addCharacter(char character) {
    hasInchMark |=
        character == '"' && lineCount > 0 && digitCount > 0 && digitCount <= MAX_SIZE_DIGIT_COUNT;
    digitCount = Character.isDigit(character) ? digitCount + 1 : 0;
    if (quotedTextLength == 0 ? character == '"' : quotedTextLength < quotedText.length) {
      quotedText[quotedTextLength++] = character;
    }
    if (character == '\n' || character == '\r') {
      hasQuotedSeparator = true;
      endLine();
      return;
    }
    addDelimiterStyle(Character.isSpaceChar(character) ? BEFORE_SPACE : BEFORE_TEXT);
    if (character == delimiter) {
      hasQuotedSeparator = true;
      previousDelimiter = Delimiter.QUOTED;
      startLineField();
      return;
    }
    lineLayout++;
    isLineBlank = isLineBlank && CharMatcher.whitespace().matches(character);
    if (lineFieldCount == 1) {
      lineQuoteRunCount += character == '"' && !followsQuote ? 1 : 0;
      followsQuote = character == '"';
      lineFirstFieldType |=
          followsQuote && lineLayout == 1 ? IS_QUOTED : classifyCharacter(character);
    }
  }

  private static int classifyCharacter(char character) {
    if (Character.isLetterOrDigit(character)) {
      return Character.isDigit(character) ? HAS_DIGIT : HAS_LETTER;
    }
    return character == '"' || CharMatcher.whitespace().matches(character) ? 0 : HAS_SYMBOL;
  }

  /** Adds a quote, whether or not it is escaped. */
  public void addQuote() {
    addCharacter('"');
  }

  /** Ends the record that starts on {@code line}. */
  public void endRecord(long line) {
    boolean hasFields = lineFieldCount > 0;
    endLine();
    if (hasFields && line > lastHeaderLine) {
      recordCount++;
      inputFirstFieldTypes |= 1 << recordFirstFieldType;
      inputDelimiterStyles |= unquotedDelimiterStyles;
    }
    quotedRecordCount += hasQuotedSeparator ? 1 : 0;
    multilineRecordCount += lineCount > 1 ? 1 : 0;
    if (rowCount >= 2 && 2 * rowCount > lineCount) {
      candidateRecordCount++;
      firstLineByCandidate.putIfAbsent(
          new Candidate(
              quotedFirstFieldTypes,
              quotedDelimiterStyles,
              rowCount,
              hasInchMark,
              isAligned,
              rowCount < lineCount
                  || PostalAddresses.hasAddress(new String(quotedText, 0, quotedTextLength)),
              isFirstFieldMultiline),
          line);
    }
    lineCount = 0;
    rowCount = 0;
    quotedFirstFieldTypes = 0;
    quotedDelimiterStyles = 0;
    unquotedDelimiterStyles = 0;
    hasQuotedSeparator = false;
    hasInchMark = false;
    quotedTextLength = 0;
    lineFieldCount = 0;
    isLineBlank = false;
  }

  /** Whether some record would be ambiguous among suitable other records. */
  public boolean hasCandidate() {
    return !firstLineByCandidate.isEmpty();
  }

  /** Returns the line of the first ambiguous record. Call it after the input's last record. */
  public OptionalLong findAmbiguousLine() {
    return firstLineByCandidate.entrySet().stream()
        .filter(entry -> isAmbiguous(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .min();
  }

  /** Returns the line of the first record that could be several rows in another input. */
  public OptionalLong findCandidateLine() {
    return firstLineByCandidate.values().stream().mapToLong(Long::longValue).min();
  }

  private boolean isAmbiguous(Candidate candidate) {
    // A first field of several lines is free text, whose type proves nothing.
    boolean hasOtherFirstFields =
        !candidate.isFirstFieldMultiline()
            && (candidate.firstFieldTypes() & inputFirstFieldTypes) == 0;
    boolean startsWithNumbers =
        (candidate.firstFieldTypes() & ~NUMBER_TYPES) == 0
            && (candidate.firstFieldTypes() & inputFirstFieldTypes) != 0;
    boolean hasOtherDelimiters =
        candidate.delimiterStyles() != 0
            && (candidate.delimiterStyles() & inputDelimiterStyles) == 0
            && !startsWithNumbers;
    long fieldCount = (long) candidate.rowCount() * validFieldCounts.lowerEndpoint();
    long requiredCount = 1 + fieldCount / Math.max(FIELDS_PER_DIFFERENCE, recordCount);
    if (hasOtherFirstFields && hasOtherDelimiters) {
      return requiredCount > 2;
    }
    boolean resemblesProse =
        !candidate.hasInchMark()
            && !candidate.isAligned()
            && (delimiter == ',' || quotedRecordCount > 1);
    // A space after one delimiter is no evidence by itself, because rows can be padded irregularly.
    // Nor is a quoted delimiter elsewhere, because some writers quote only those cells.
    boolean hasQuotingEvidence =
        candidate.hasCellShape()
            || candidate.isFirstFieldMultiline()
            || multilineRecordCount > candidateRecordCount
            || multilineRecordCount >= MIN_MULTILINE_RECORD_COUNT;
    boolean isConfirmed =
        hasOtherFirstFields
            ? recordCount >= MIN_RECORD_COUNT || quotedRecordCount > 1
            : hasOtherDelimiters
                && hasQuotingEvidence
                && (recordCount >= MIN_RECORD_COUNT || resemblesProse);
    return requiredCount > 1 || !isConfirmed;
  }

  private void addDelimiterStyle(int style) {
    switch (previousDelimiter) {
      case QUOTED -> lineDelimiterStyles |= style;
      case UNQUOTED -> unquotedDelimiterStyles |= style;
      case NONE -> {}
    }
    previousDelimiter = Delimiter.NONE;
  }

  private void endLine() {
    addDelimiterStyle(BEFORE_LINE_END);
    // Between two quotes, the others are escaped, as in JSON. A writer of literal quotes does not
    // do that.
    boolean startsWithQuotedText = lineCount > 0 && lineQuoteRunCount >= 2;
    boolean isRow =
        !isLineBlank && !startsWithQuotedText && validFieldCounts.contains(lineFieldCount);
    lineFirstFieldType &= (lineFirstFieldType & HAS_DIGIT) == 0 ? ~HAS_SYMBOL : -1;
    if (lineCount == 0) {
      recordFirstFieldType = lineFirstFieldType;
      isFirstFieldMultiline = unquotedDelimiterStyles == 0;
      firstLineLayout = lineLayout;
      isAligned = true;
    } else if (isRow) {
      isAligned &= lineLayout == firstLineLayout;
      quotedFirstFieldTypes |= 1 << lineFirstFieldType;
    }
    lineCount += isLineBlank ? 0 : 1;
    if (isRow) {
      rowCount++;
      quotedDelimiterStyles |= lineDelimiterStyles;
    }
    lineLayout = 0;
    lineFieldCount = 1;
    lineFirstFieldType = 0;
    lineQuoteRunCount = 0;
    followsQuote = false;
    lineDelimiterStyles = 0;
    isLineBlank = true;
  }
}
