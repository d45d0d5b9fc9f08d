package dev.fdrepair.formats.parquet;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.core.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.io.api.Converter;
import org.apache.parquet.io.api.GroupConverter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one row group from the readers of its columns. Not thread-safe. */
final class ParquetRowReader {
  /** {@code dictionary} is null for a nested column. */
  private record Column(
      ParquetField field,
      List<ColumnReader> leaves,
      ColumnReader firstLeaf,
      @Nullable DictionaryCells dictionary,
      @Nullable ArrowConversion nestedConversion) {
    @Nullable Value readCell() throws IOException {
      Value cell = field.readCell(leaves);
      return cell == null || nestedConversion == null
          ? cell
          : Value.of(nestedConversion.formatter().apply(cell.toString()));
    }
  }

  private final List<Converter> converters = new ArrayList<>();
  private final List<Column> columns = new ArrayList<>();
  private final DictionaryCells[] dictionaries;

  ParquetRowReader(MessageType schema) {
    GroupConverter ignoringConverter = new DummyRecordConverter(schema).getRootConverter();
    for (Type type : schema.getFields()) {
      converters.add(
          type.isPrimitive() && !type.isRepetition(Type.Repetition.REPEATED)
              ? new DictionaryCells(type, schema.getFieldCount())
              : ignoringConverter.getConverter(converters.size()));
    }
    dictionaries =
        converters.stream()
            .filter(DictionaryCells.class::isInstance)
            .toArray(DictionaryCells[]::new);
  }

  /** Returns the root converter that the column readers must have. */
  GroupConverter getConverter() {
    return new GroupConverter() {
      @Override
      public Converter getConverter(int fieldIndex) {
        return converters.get(fieldIndex);
      }

      @Override
      public void start() {}

      @Override
      public void end() {}
    };
  }

  /** Adds the schema's next column. */
  void addColumn(
      ParquetField field, List<ColumnReader> leaves, @Nullable ArrowConversion nestedConversion) {
    columns.add(
        new Column(
            field,
            List.copyOf(leaves),
            leaves.getFirst(),
            converters.get(columns.size()) instanceof DictionaryCells cells ? cells : null,
            nestedConversion));
  }

  /** Consumes the next row, and adds its cells to {@code row}. */
  void readRow(RowBuilder row) throws IOException {
    for (Column column : columns) {
      if (column.dictionary != null) {
        column.dictionary.findEntry(column.firstLeaf);
      }
    }
    for (DictionaryCells dictionary : dictionaries) {
      dictionary.prefetchCell();
    }
    for (Column column : columns) {
      if (column.dictionary != null && column.dictionary.tryCopyCell(row)) {
        column.firstLeaf.consume();
        continue;
      }
      Value cell = column.readCell();
      if (column.dictionary != null) {
        column.dictionary.keepCell(cell);
      }
      row.addCell(cell);
    }
  }
}
