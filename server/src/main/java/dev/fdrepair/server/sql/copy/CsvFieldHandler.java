package dev.fdrepair.server.sql.copy;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects a CSV record's cells. Only an unquoted field can stand for NULL or end the data. */
final class CsvFieldHandler extends AbstractBaseCsvCallbackHandler<List<@Nullable Value>> {
  private final String nullText;
  private List<@Nullable Value> cells = new ArrayList<>();
  private long recordLength;
  private boolean isEndMarker;

  CsvFieldHandler(String nullText) {
    this.nullText = nullText;
  }

  @Override
  protected void handleBegin(long startingLineNumber) {
    cells = new ArrayList<>();
    recordLength = 0;
  }

  @Override
  protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
    recordLength += length + 1;
    CopySource.checkRecordLength(recordLength);
    var text = new String(buffer, offset, length);
    isEndMarker = index == 0 && !isQuoted && text.equals(CopyFormat.END_MARKER);
    cells.add(!isQuoted && text.equals(nullText) ? null : Value.of(text));
  }

  @Override
  protected void handleEmpty() {
    handleField(0, new char[0], 0, 0, false);
  }

  /** Returns no cells for the end marker. */
  @Override
  protected List<@Nullable Value> buildRecord() {
    return isEndMarker ? List.of() : cells;
  }
}
