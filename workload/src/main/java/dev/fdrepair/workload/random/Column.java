package dev.fdrepair.workload.random;

import static dev.fdrepair.workload.SyllableNames.appendLowerCaseName;
import static dev.fdrepair.workload.SyllableNames.appendName;

import dev.fdrepair.workload.RowBuffer;
import java.time.LocalDate;
import java.util.function.IntUnaryOperator;

/**
 * A generated column.
 *
 * @param encoder maps an instance of {@code entity} to a value code; a negative code is NULL
 */
record Column(int index, String name, Entity entity, Format format, IntUnaryOperator encoder) {
  int getCode(int row) {
    return encoder.applyAsInt(entity.instanceByRow[row]);
  }

  /** Returns the clean value in {@code row}; the empty string is NULL. */
  String getValue(int row) {
    var buffer = new RowBuffer();
    writeCell(row, buffer);
    return buffer.toStrings()[0];
  }

  /** Appends the clean cell of {@code row} to {@code buffer}. */
  void writeCell(int row, RowBuffer buffer) {
    int code = getCode(row);
    if (code >= 0) {
      appendValue(code, buffer);
    }
    buffer.endCell();
  }

  private void appendValue(long code, RowBuffer buffer) {
    switch (format) {
      case SERIAL ->
          buffer.append(Character.toUpperCase(name.charAt(0))).appendDecimal(1_000 + code, 1);
      case IDENTIFIER ->
          buffer.appendDecimal(1_000_000_000 + (code + index) * 618_033_989 % 9_000_000_000L, 1);
      case NAME -> appendName(buffer, code + index * 97L);
      case EMAIL -> appendLowerCaseName(buffer, code).appendAscii("@mail" + code % 7 + ".example");
      case STREET -> {
        buffer.appendDecimal(1 + code % 997, 1).append(' ');
        appendName(buffer, code / 7 + index * 97L).appendAscii(" St");
      }
      case NUMBER -> buffer.appendDecimal(code, 1);
      case AMOUNT -> {
        long cents = (code + index) * 25;
        buffer.appendDecimal(cents / 100, 1).append('.').appendDecimal(cents % 100, 2);
      }
      case DATE -> buffer.appendAscii(LocalDate.ofEpochDay(20_000L - index - code).toString());
    }
  }
}
