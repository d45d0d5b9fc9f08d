package dev.fdrepair.formats.csv;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import dev.fdrepair.client.load.LiteralQuoteDetector;
import dev.fdrepair.formats.io.FileErrors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The header of a CSV file: its first record with at least two names. The records above it are a
 * title. The delimiter is the one that splits this record and the following ones equally. A file
 * that is valid as one comma-separated column is read that way, whatever its cells contain.
 *
 * @param line 0 if the file has no header and the names are those of {@code --columns}
 * @param fields the header's fields; the last ones may be empty. Surrounding spaces are kept only
 *     between the quotes of a header that also has an unquoted name
 * @param hasTitle whether records that are not blank precede it
 * @param hasQuotingMark whether it is quoted as {@link CsvFormat} does to declare that the file's
 *     quotes are not literal, and that a row which equals the header with fewer quotes is data
 * @param notices the properties of the file whose effect the user may not expect
 * @param sampleRows the first records that follow
 */
record CsvHeader(
    char delimiter,
    long line,
    List<String> fields,
    boolean hasTitle,
    boolean hasQuotingMark,
    int quotedFieldCount,
    List<String> notices,
    List<CsvRecord> sampleRows) {
  static final String UNNAMED_COLUMN_PREFIX = "column_";

  static final List<Character> USUAL_DELIMITERS = List.of(',', ';', '\t', '|');
  private static final List<String> USUAL_NULL_VALUES = List.of("\\N", "NULL", "NA");
  private static final int MAX_TITLE_RECORDS = 5;
  private static final int SAMPLE_RECORDS = 20;

  /** The sample ends before a longer record, and once it has this many characters. */
  private static final int MAX_SAMPLE_LENGTH = 1 << 20;

  private static final Comparator<CsvHeader> BEST_FIRST =
      Comparator.comparingLong(CsvHeader::line)
          .thenComparing(CsvHeader::hasOneField)
          .thenComparing(header -> !header.isConsistent());

  static CsvHeader readHeader(CsvInput input) {
    List<Character> delimiters =
        input
            .options()
            .getDelimiter()
            .or(input::declaredDelimiter)
            .map(List::of)
            .orElse(USUAL_DELIMITERS);
    List<CsvHeader> candidates =
        delimiters.stream()
            .flatMap(delimiter -> findHeader(input, delimiter).stream())
            .filter(header -> !header.hasOneField() || header.delimiter == delimiters.getFirst())
            .sorted(BEST_FIRST.thenComparingInt(header -> -header.fields.size()))
            .toList();
    if (candidates.isEmpty()) {
      throw FileErrors.createError(
          input.describeLine(input.getSkippedLineCount() + 1L),
          "expected a header with the column names, but the file is empty or its quotes are unbalanced"
              + CsvFile.QUOTE_HINT
              + CsvFile.ESCAPE_HINT);
    }
    CsvHeader header = candidates.getFirst();
    if (candidates.size() > 1 && header.isAmbiguousWith(candidates.get(1))) {
      throw FileErrors.createError(
          input.describeLine(Math.max(1, header.line)),
          "both '%c' and '%c' can be the delimiter; pass --delimiter"
              .formatted(header.delimiter, candidates.get(1).delimiter));
    }
    if (header.fields.stream().anyMatch(name -> name.indexOf(0) >= 0)) {
      throw FileErrors.createError(
          input.describeLine(header.line),
          "a column name contains NUL; pass the file's encoding, such as --encoding utf-16le");
    }
    if (header.fields.stream().allMatch(String::isEmpty)) {
      throw FileErrors.createError("--columns", "expected at least one column name");
    }
    return header;
  }

  /**
   * Returns the field of each column by a unique name. The empty fields at the end, which
   * spreadsheets append, are not columns.
   */
  SequencedMap<String, String> nameColumns() {
    SequencedMap<String, String> fieldsByName = new LinkedHashMap<>();
    for (String field : fields.reversed().stream().dropWhile(String::isEmpty).toList().reversed()) {
      String baseName = field.isEmpty() ? UNNAMED_COLUMN_PREFIX + (fieldsByName.size() + 1) : field;
      String name = baseName;
      for (int suffix = 2;
          fieldsByName.containsKey(name) || (!name.equals(field) && fields.contains(name));
          suffix++) {
        name = baseName + "_" + suffix;
      }
      fieldsByName.put(name, field);
    }
    return fieldsByName;
  }

  boolean isInFile() {
    return line > 0;
  }

  /** Whether the first column is unnamed and has integers, like the row index of pandas and R. */
  boolean hasRowIndex() {
    return fields.getFirst().isEmpty()
        && sampleRows.stream().allMatch(row -> row.getField(0).matches("\\d+"));
  }

  /** Returns the end of a message about a failure that a wrongly chosen header would explain. */
  String getLayoutHint() {
    if (!isInFile()) {
      return "; --columns must name every field, and if '%c' is not the delimiter, pass --delimiter"
          .formatted(delimiter);
    }
    return "; if line %d is not the header, pass --skip-lines, and if '%c' is not the delimiter, pass --delimiter"
        .formatted(line, delimiter);
  }

  private boolean hasOneField() {
    return fields.size() == 1;
  }

  private boolean isAmbiguousWith(CsvHeader other) {
    return isConsistent()
        && !hasOneField()
        && (isInFile() || !sampleRows.isEmpty())
        && BEST_FIRST.compare(this, other) == 0;
  }

  private boolean isConsistent() {
    return sampleRows.stream().allMatch(row -> row.getFieldCount() == fields.size());
  }

  private static Optional<CsvHeader> findHeader(CsvInput input, char delimiter) {
    var quoting = new QuotingObserver();
    List<CsvRecord> sample = readSample(input, delimiter, quoting);
    List<String> notices = new ArrayList<>();
    if (!input.options().hasOption(CsvOptions.NULL_VALUE) && !sample.isEmpty()) {
      quoting
          .findNullValue()
          .ifPresent(text ->
              notices.add(
                  "the field %s is %s and not NULL; to read it as NULL, pass --null-value '%s'"
                      .formatted(text, text.equals("\"\"") ? "the empty string" : "text", text)));
    }
    if (input.options().hasOption(CsvOptions.COLUMNS)) {
      List<String> names = input.options().getColumnNames();
      if (!sample.isEmpty() && sample.getFirst().getFields().equals(names)) {
        notices.add("the first row equals the names; if it is a header, omit --columns");
      }
      return Optional.of(new CsvHeader(delimiter, 0, names, false, false, 0, notices, sample));
    }
    if (sample.isEmpty()) {
      return Optional.empty();
    }
    int maxIndex =
        input.options().hasOption(CsvOptions.SKIP_LINES)
            ? 0
            : Math.min(MAX_TITLE_RECORDS, sample.size() - 1);
    int headerIndex =
        IntStream.rangeClosed(0, maxIndex)
            .filter(index -> !isTitle(sample.get(index)))
            .findFirst()
            .orElse(0);
    CsvRecord header = sample.get(headerIndex);
    Set<Integer> quotedIndexes = quoting.quotedIndexesByLine.get(header.getStartingLineNumber());
    boolean isFullyQuoted =
        IntStream.range(0, header.getFieldCount())
            .allMatch(index -> quotedIndexes.contains(index) || header.getField(index).isEmpty());
    List<String> fields =
        IntStream.range(0, header.getFieldCount())
            .mapToObj(index ->
                quotedIndexes.contains(index) && !isFullyQuoted
                    ? header.getField(index)
                    : header.getField(index).strip())
            .toList();
    notices.addAll(listNotices(header, fields, headerIndex > 0));
    long line = input.getSkippedLineCount() + header.getStartingLineNumber();
    List<CsvRecord> rows =
        sample.stream()
            .skip(headerIndex + 1L)
            .filter(row -> !row.getFields().equals(header.getFields()))
            .toList();
    return Optional.of(
        new CsvHeader(
            delimiter,
            line,
            fields,
            headerIndex > 0,
            LiteralQuoteDetector.hasQuotingMark(
                header.getFields(),
                input.options().createDialect(delimiter).findPlainNames(header.getFields()),
                quotedIndexes),
            quotedIndexes.size(),
            notices,
            rows));
  }

  static boolean isPadded(String name) {
    return !name.equals(name.strip());
  }

  /** A title has one value. So has the header of a row index and one column. */
  private static boolean isTitle(CsvRecord row) {
    return countValues(row) == 1 && !(row.getFieldCount() == 2 && row.getField(0).isEmpty());
  }

  private static List<String> listNotices(CsvRecord header, List<String> fields, boolean hasTitle) {
    List<String> notices = new ArrayList<>();
    if (hasTitle) {
      notices.add("reading this line as the header and the lines above it as a title");
    }
    if (header.getFieldCount() == 1) {
      notices.add("reading the file as one column; if this line is a title, pass --skip-lines");
    }
    if (!fields.equals(header.getFields())) {
      notices.add("the spaces around column names are removed, but those around cells are kept");
    }
    return notices;
  }

  /** Returns the first records that are not blank, up to the first malformed one. */
  private static List<CsvRecord> readSample(
      CsvInput input, char delimiter, FieldModifier fieldObserver) {
    List<CsvRecord> sample = new ArrayList<>();
    try {
      input.parseRecords(
          CsvRange.WHOLE_FILE,
          UnaryOperator.identity(),
          input.options().createDialect(delimiter).withEscapeMark(false),
          MAX_SAMPLE_LENGTH,
          CsvRecordHandler.builder()
              .maxFieldSize(MAX_SAMPLE_LENGTH)
              .maxRecordSize(MAX_SAMPLE_LENGTH)
              .fieldModifier(fieldObserver)
              .build(),
          null,
          row -> {
            if (countValues(row) > 0) {
              sample.add(row);
            }
            return sample.size() < SAMPLE_RECORDS
                && sample.stream()
                        .flatMap(sampled -> sampled.getFields().stream())
                        .mapToLong(String::length)
                        .sum()
                    < MAX_SAMPLE_LENGTH;
          });
    } catch (CsvParseException _) {
      // Either the delimiter is wrong, or reading the rows reports this record with its line.
    }
    return sample;
  }

  private static long countValues(CsvRecord row) {
    return row.getFields().stream().filter(field -> !field.isBlank()).count();
  }

  private static final class QuotingObserver implements FieldModifier {
    private final Set<String> unquotedFields = new HashSet<>();
    private final SetMultimap<Long, Integer> quotedIndexesByLine = HashMultimap.create();
    private boolean hasQuotedEmptyField;

    /** Returns the field that probably stands for NULL but is not read that way. */
    Optional<String> findNullValue() {
      if (unquotedFields.contains("")) {
        return Optional.of("\\N").filter(unquotedFields::contains);
      }
      return hasQuotedEmptyField || unquotedFields.isEmpty()
          ? Optional.of("\"\"")
          : USUAL_NULL_VALUES.stream().filter(unquotedFields::contains).findFirst();
    }

    @Override
    public String modify(long line, int index, boolean isQuoted, String field) {
      if (isQuoted) {
        quotedIndexesByLine.put(line, index);
        hasQuotedEmptyField |= field.isEmpty() && line > 1;
      } else {
        unquotedFields.add(field);
      }
      return field;
    }
  }
}
