package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Several cells in their wire encoding, which is equal exactly if all the cells are. */
record Tuple(Value encoding) {
  static Tuple ofKey(List<Value> values) {
    var writer = new MessageWriter();
    for (Value value : values) {
      writer.writeValue(value);
    }
    return new Tuple(Value.wrap(writer.toByteArray()));
  }

  static Tuple ofCells(RowCells cells, List<Integer> columns) {
    var writer = new MessageWriter();
    for (int column : columns) {
      writer.writeValue(cells.getValue(column));
    }
    return new Tuple(Value.wrap(writer.toByteArray()));
  }

  static Tuple readFrom(MessageReader reader) {
    return new Tuple(Value.wrap(reader.readByteString()));
  }

  void writeTo(MessageWriter writer) {
    writer.writeByteString(encoding.getBytes());
  }

  List<Value> decodeKey(int cellCount) {
    var reader = new MessageReader(encoding.getBytes());
    var values = new Value[cellCount];
    Arrays.setAll(values, _ -> reader.readNonNullValue());
    return List.of(values);
  }

  @Nullable Value[] decodeCells(int cellCount) {
    var reader = new MessageReader(encoding.getBytes());
    @Nullable Value[] cells = new Value[cellCount];
    for (int i = 0; i < cellCount; i++) {
      cells[i] = reader.readValue();
    }
    return cells;
  }
}
