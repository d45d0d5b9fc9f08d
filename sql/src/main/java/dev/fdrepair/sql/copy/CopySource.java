package dev.fdrepair.sql.copy;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.TextDecoding;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a COPY FROM, as the source of a bulk load. {@link #validateRows} must pass first.
 *
 * @param targetColumns the table's column for each field of a record
 */
public record CopySource(
    Spool spool, CopyFormat format, Columns columns, List<Integer> targetColumns, CopyHeader header)
    implements RowSource {
  /** Returns the number of rows, or throws SqlException for the first malformed one. */
  public long validateRows(Consumer<String> noticeListener) {
    return readRows(
        parseRecords(),
        (cells, _) -> {
          var _ = columns.extractKey(targetColumns, cells);
        },
        noticeListener);
  }

  @Override
  public List<String> getColumnNames() {
    return columns.getNames(targetColumns);
  }

  @Override
  public int getSplitCount() {
    return 1;
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    var row = new RowBuilder(targetColumns.size());
    CopyRecords records = parseRecords();
    records.trustQuoting();
    readRows(
        records,
        (_, line) -> {
          records.copyCells(row);
          row.emitRow(sink, line);
        },
        _ -> {});
  }

  @Override
  public String describePosition(int split, long position) {
    return "COPY line " + position;
  }

  @CanIgnoreReturnValue
  private long readRows(
      CopyRecords records,
      ObjLongConsumer<List<@Nullable Value>> consumer,
      Consumer<String> noticeListener) {
    long line = 1;
    long rowCount = 0;
    boolean hasSkippedHeader = false;
    List<@Nullable Value> firstHeader = null;
    try {
      for (; records.hasNext(); line++) {
        List<@Nullable Value> cells = records.next();
        boolean isFinalEndMarker = cells.isEmpty() && !records.hasNext();
        if (isFinalEndMarker) {
          break;
        }
        if (line == 1 && format.hasHeader()) {
          firstHeader = new ArrayList<>(cells);
          checkHeader(cells);
        } else if (((cells.size() > 1 && cells.equals(firstHeader)) || header.isHeader(cells))
            && !(format.hasHeader() && records.isDeclaredRow())) {
          // Concatenated files repeat their headers.
          checkHeader(cells);
          if (!hasSkippedHeader) {
            noticeListener.accept(
                describePosition(0, line)
                    + ": skipped this and any later repetition of the header; if it is a row, INSERT it");
          }
          hasSkippedHeader = true;
        } else {
          checkFieldCount(cells.size());
          consumer.accept(cells, line);
          rowCount++;
        }
      }
      OptionalLong ambiguousLine = records.findAmbiguousRecord();
      line = ambiguousLine.orElse(line);
      CopyRecords.checkFormat(
          ambiguousLine.isEmpty(),
          "a quoted field spans several lines that are also complete rows; if quotes are ordinary characters in this data, add the option QUOTE E'\\b', and otherwise QUOTE '\"'");
      records
          .findCandidateRecord()
          .ifPresent(record ->
              noticeListener.accept(
                  describePosition(0, record)
                      + ": a quoted field is read as one cell, although its lines have the field count of a row; if quotes are ordinary characters in this data, add the option QUOTE E'\\b', and to confirm this reading, QUOTE '\"'"));
      return rowCount;
    } catch (UncheckedIOException | SqlException failure) {
      SqlException cause = translateFailure(Throwables.getRootCause(failure));
      throw new SqlException(
          cause.getState(), "%s: %s", describePosition(0, line), cause.getMessage());
    }
  }

  private CopyRecords parseRecords() {
    return format.isCsv()
        ? new CsvRecords(spool.openReader(), format, targetColumns.size())
        : new TextRecords(spool.openReader(), format, targetColumns.size());
  }

  private void checkHeader(List<@Nullable Value> cells) {
    if (!format.hasHeader()) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "the fields are column names; add the option HEADER");
    }
    boolean requiresNames = format.header() == CopyFormat.Header.MATCH;
    if (requiresNames) {
      checkFieldCount(cells.size());
    }
    header.checkFields(cells, requiresNames);
  }

  private void checkFieldCount(int fieldCount) {
    if (fieldCount != targetColumns.size()) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "expected %d fields, but got %d",
          targetColumns.size(),
          fieldCount);
    }
  }

  private static SqlException translateFailure(Throwable failure) {
    return failure instanceof CharacterCodingException
        ? TextDecoding.createEncodingError()
        : SqlException.from(failure);
  }
}
