package dev.fdrepair.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.io.IOException;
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
  private final List<ParquetField> fields;
  private @Nullable RecordConsumer recordConsumer;

  ParquetWriteSupport(MessageType schema) {
    this.schema = schema;
    this.fields =
        schema.getFields().stream()
            .map(field -> new ParquetField(field, ParquetCodec::of))
            .toList();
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
    try {
      fields.get(column).writeCell(cell, column, output);
    } catch (IOException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException failure) {
      throw createMisfitError(cell, schema.getType(column).toString(), failure);
    }
  }

  static FdRepairException createMisfitError(Value cell, String column, Exception cause) {
    return new FdRepairException(
        ErrorCode.INVALID_INPUT,
        "the value '%s' does not fit the Parquet column \"%s\"; write CSV instead"
            .formatted(cell, column),
        cause);
  }
}
