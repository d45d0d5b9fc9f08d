package dev.fdrepair.cli.file;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.time.DateTimeException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Converts rows of text to the typed records that the Parquet library writes. */
final class ParquetWriteSupport extends WriteSupport<List<@Nullable Value>> {
  private final MessageType schema;
  private final List<ParquetCodec> codecs;
  private @Nullable RecordConsumer recordConsumer;

  ParquetWriteSupport(MessageType schema) {
    this.schema = schema;
    this.codecs =
        schema.getFields().stream().map(field -> ParquetCodec.of(field.asPrimitiveType())).toList();
  }

  @Override
  @SuppressWarnings("deprecation") // The method is deprecated but abstract.
  public WriteContext init(Configuration configuration) {
    return new WriteContext(schema, Map.of());
  }

  @Override
  public void prepareForWrite(RecordConsumer newRecordConsumer) {
    recordConsumer = newRecordConsumer;
  }

  @Override
  public void write(List<@Nullable Value> cells) {
    RecordConsumer output = requireNonNull(recordConsumer);
    output.startMessage();
    for (int column = 0; column < cells.size(); column++) {
      Value cell = cells.get(column);
      if (cell != null) {
        writeCell(output, column, cell);
      }
    }
    output.endMessage();
  }

  private void writeCell(RecordConsumer output, int column, Value cell) {
    String name = schema.getFieldName(column);
    output.startField(name, column);
    try {
      codecs.get(column).writer().accept(output, cell);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the value '%s' does not fit the Parquet column \"%s\"; write CSV instead"
              .formatted(cell, schema.getType(column)),
          failure);
    }
    output.endField(name, column);
  }
}
