package dev.fdrepair.repair.count;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Several cells in their wire encoding, which is equal exactly if all the cells are. Immutable. */
final class Tuple {
  private final byte[] encoding;
  private final int hashCode;

  private Tuple(byte[] encoding) {
    this.encoding = encoding;
    hashCode = (int) Hashes.hashStable(encoding, 0, encoding.length);
  }

  static Tuple ofKey(List<Value> values) {
    var writer = new MessageWriter();
    for (int i = 0; i < values.size(); i++) {
      writer.writeValue(values.get(i));
    }
    return new Tuple(writer.toByteArray());
  }

  static Tuple ofCells(RowCells cells, List<Integer> columns) {
    var writer = new MessageWriter();
    for (int i = 0; i < columns.size(); i++) {
      writer.writeValue(cells.getValue(columns.get(i)));
    }
    return new Tuple(writer.toByteArray());
  }

  static Tuple readFrom(MessageReader reader) {
    return new Tuple(reader.readByteString());
  }

  void writeTo(MessageWriter writer) {
    writer.writeByteString(encoding);
  }

  List<Value> decodeKey(int cellCount) {
    var reader = new MessageReader(encoding);
    var values = new Value[cellCount];
    for (int i = 0; i < cellCount; i++) {
      values[i] = reader.readNonNullValue();
    }
    return List.of(values);
  }

  @Nullable Value[] decodeCells(int cellCount) {
    var reader = new MessageReader(encoding);
    @Nullable Value[] cells = new Value[cellCount];
    for (int i = 0; i < cellCount; i++) {
      cells[i] = reader.readValue();
    }
    return cells;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Tuple tuple
        && hashCode == tuple.hashCode
        && Arrays.equals(encoding, tuple.encoding);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }
}
