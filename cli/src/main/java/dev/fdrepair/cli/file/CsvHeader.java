package dev.fdrepair.cli.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The header of a CSV file: its first record with at least two names. The records above it are a
 * title. The delimiter is the one that splits this record and the following ones equally. A file
 * that is valid as one comma-separated column is read that way, whatever its cells contain.
 *
 * @param fields the header's fields without surrounding spaces; the last ones may be empty
 * @param notices the properties of the file whose effect the user may not expect
 * @param isConsistent whether the records that follow have as many fields as the header
 */
record CsvHeader(
    char delimiter, long line, List<String> fields, List<String> notices, boolean isConsistent) {

  private static final List<Character> USUAL_DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_TITLE_RECORDS = 5;
  private static final int SAMPLE_RECORDS = 20;
  private static final Comparator<CsvHeader> BEST_FIRST =
      Comparator.comparingLong(CsvHeader::line)
          .thenComparing(CsvHeader::hasOneField)
          .thenComparing(header -> !header.isConsistent);

  static CsvHeader readHeader(CsvInput input) {
    List<Character> delimiters = input.options().delimiter().map(List::of).orElse(USUAL_DELIMITERS);
    List<CsvHeader> candidates =
        delimiters.stream()
            .flatMap(delimiter -> findHeader(input, delimiter).stream())
            .filter(header -> !header.hasOneField() || header.delimiter == delimiters.getFirst())
            .sorted(BEST_FIRST.thenComparingInt(header -> -header.fields.size()))
            .toList();
    if (candidates.isEmpty()) {
      throw FileErrors.createError(
          input.describeLine(input.options().skippedLineCount().orElse(0) + 1L),
          "expected a header with the column names, but the file is empty or its quotes are unbalanced"
              + CsvFile.QUOTE_HINT);
    }
    CsvHeader header = candidates.getFirst();
    if (candidates.size() > 1 && header.isAmbiguousWith(candidates.get(1))) {
      throw FileErrors.createError(
          input.describeLine(header.line),
          "both '%c' and '%c' can be the delimiter; pass --delimiter"
              .formatted(header.delimiter, candidates.get(1).delimiter));
    }
    header.checkNames(input.describeLine(header.line));
    return header;
  }

  /** Returns the fields up to the last non-empty one. Spreadsheets append empty columns. */
  List<String> getColumnNames() {
    return fields.reversed().stream().dropWhile(String::isEmpty).toList().reversed();
  }

  /** Returns the end of a message about a failure that a wrongly chosen header would explain. */
  String getLayoutHint() {
    return "; if line %d is not the header, pass --skip-lines, and if '%c' is not the delimiter, pass --delimiter"
        .formatted(line, delimiter);
  }

  private boolean hasOneField() {
    return fields.size() == 1;
  }

  private boolean isAmbiguousWith(CsvHeader other) {
    return isConsistent && !hasOneField() && BEST_FIRST.compare(this, other) == 0;
  }

  private void checkNames(String location) {
    Set<String> distinctNames = new HashSet<>();
    for (String name : getColumnNames()) {
      if (name.isEmpty()) {
        throw FileErrors.createError(
            location, "column " + (distinctNames.size() + 1) + " has no name" + getLayoutHint());
      }
      if (name.indexOf(0) >= 0) {
        throw FileErrors.createError(
            location,
            "a column name contains NUL; pass the file's encoding, such as --encoding utf-16le");
      }
      if (!distinctNames.add(name)) {
        throw FileErrors.createError(
            location, "the header has the column \"" + name + "\" more than once");
      }
    }
  }

  private static Optional<CsvHeader> findHeader(CsvInput input, char delimiter) {
    var quoting = new QuotingObserver();
    List<CsvRecord> sample = readSample(input, delimiter, quoting);
    if (sample.isEmpty()) {
      return Optional.empty();
    }
    int maxIndex =
        input.options().skippedLineCount().isPresent()
            ? 0
            : Math.min(MAX_TITLE_RECORDS, sample.size() - 1);
    int headerIndex =
        IntStream.rangeClosed(0, maxIndex)
            .filter(index -> countValues(sample.get(index)) > 1)
            .findFirst()
            .orElse(0);
    CsvRecord header = sample.get(headerIndex);
    boolean isConsistent =
        sample.stream()
            .skip(headerIndex)
            .allMatch(row -> row.getFieldCount() == header.getFieldCount());
    List<String> fields = header.getFields().stream().map(String::strip).toList();
    List<String> notices = listNotices(header, headerIndex > 0, quoting.hasUnquotedField);
    return Optional.of(
        new CsvHeader(delimiter, header.getStartingLineNumber(), fields, notices, isConsistent));
  }

  private static List<String> listNotices(
      CsvRecord header, boolean hasTitle, boolean hasUnquotedField) {
    List<String> notices = new ArrayList<>();
    if (hasTitle) {
      notices.add("reading this line as the header and the lines above it as a title");
    }
    if (header.getFieldCount() == 1) {
      notices.add("reading the file as one column; if this line is a title, pass --skip-lines");
    }
    if (header.getFields().stream().anyMatch(field -> !field.equals(field.strip()))) {
      notices.add("the spaces around column names are removed, but those around cells are kept");
    }
    if (!hasUnquotedField) {
      notices.add("every field is quoted, so an empty one is the empty string and not NULL");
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
          delimiter,
          CsvRecordHandler.builder().fieldModifier(fieldObserver).build(),
          row -> {
            if (countValues(row) > 0) {
              sample.add(row);
            }
            return sample.size() < SAMPLE_RECORDS;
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
    private boolean hasUnquotedField;

    @Override
    public String modify(long line, int index, boolean isQuoted, String field) {
      hasUnquotedField |= !isQuoted;
      return field;
    }
  }
}
