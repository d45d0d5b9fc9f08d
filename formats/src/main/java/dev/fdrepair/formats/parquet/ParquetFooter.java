package dev.fdrepair.formats.parquet;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fdrepair.formats.io.FileErrors;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;

/**
 * A Parquet file's footer as it is stored. The library's own model of it loses the type annotations
 * that the library does not support, such as INTERVAL.
 *
 * @param fields the schema elements of each top-level field, in depth-first order
 */
public record ParquetFooter(Path file, FileMetaData metadata, List<List<SchemaElement>> fields) {
  private static final int TRAILER_BYTES = Integer.BYTES + ParquetFileWriter.MAGIC.length;
  static final String PANDAS_KEY = "pandas";
  private static final String SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";
  private static final ColumnOrder TYPE_ORDER = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());

  public static ParquetFooter readFooter(Path file) {
    try (FileChannel channel = FileChannel.open(file)) {
      long end = channel.size() - TRAILER_BYTES;
      long offset =
          end - BytesUtils.readIntLittleEndian(Channels.newInputStream(channel.position(end)));
      FileMetaData metadata =
          Util.readFileMetaData(
              new BufferedInputStream(Channels.newInputStream(channel.position(offset))));
      return new ParquetFooter(
          file, metadata, splitFields(file, requireNonNull(metadata.getSchema())));
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  public List<SchemaElement> getSchemaElements(int field) {
    return fields.get(field);
  }

  public List<RowGroup> getRowGroups() {
    return requireNonNull(metadata.getRow_groups());
  }

  /**
   * Returns a footer with this one's metadata, {@code newFields} and no row groups. The types that
   * Spark and pandas have stored for {@code retypedColumns} are removed.
   */
  public ParquetFooter createEmptyCopy(
      List<List<SchemaElement>> newFields, Set<String> retypedColumns) {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(
        requireNonNull(metadata.getSchema())
            .getFirst()
            .deepCopy()
            .setNum_children(newFields.size()));
    newFields.forEach(schema::addAll);
    FileMetaData copy =
        new FileMetaData(metadata.getVersion(), schema, 0, new ArrayList<>())
            .setCreated_by(metadata.getCreated_by())
            .setColumn_orders(Collections.nCopies(countLeaves(newFields), TYPE_ORDER));
    for (KeyValue entry :
        requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      if (!retypedColumns.isEmpty() && PANDAS_KEY.equals(entry.getKey())) {
        copy.addToKey_value_metadata(removePandasTypes(entry, retypedColumns));
      } else if (retypedColumns.isEmpty() || !SPARK_SCHEMA_KEY.equals(entry.getKey())) {
        copy.addToKey_value_metadata(entry);
      }
    }
    return new ParquetFooter(file, copy, newFields);
  }

  /** Stores {@code arrowFields} as the Arrow schema, or no schema if a field is missing. */
  public void replaceArrowSchema(List<Field> arrowFields) {
    List<KeyValue> entries =
        new ArrayList<>(requireNonNullElse(metadata.getKey_value_metadata(), List.of()));
    entries.removeIf(entry -> ArrowSchemas.METADATA_KEY.equals(entry.getKey()));
    if (arrowFields.size() == fields.size()) {
      // Arrow reads the other entries from the copy in its schema.
      Map<String, String> copies = new TreeMap<>();
      entries.forEach(
          entry -> copies.put(entry.getKey(), requireNonNullElse(entry.getValue(), "")));
      entries.add(
          new KeyValue(ArrowSchemas.METADATA_KEY)
              .setValue(ArrowSchemas.encodeSchema(arrowFields, copies)));
    }
    metadata.setKey_value_metadata(entries);
  }

  public void addRowGroup(RowGroup group) {
    metadata.setNum_rows(metadata.getNum_rows() + group.getNum_rows()).addToRow_groups(group);
  }

  /**
   * Appends the chunks of a field in a row group to {@code output}, and returns their new metadata.
   * Page indexes, Bloom filters and statistics in another order than that of the type are omitted.
   */
  public List<ColumnChunk> copyChunks(int rowGroup, int field, FileChannel output)
      throws IOException {
    List<ColumnChunk> chunks = requireNonNull(getRowGroups().get(rowGroup).getColumns());
    List<ColumnOrder> orders = metadata.getColumn_orders();
    List<ColumnChunk> copies = new ArrayList<>();
    int endLeaf = countLeaves(fields.subList(0, field + 1));
    for (int leaf = countLeaves(fields.subList(0, field)); leaf < endLeaf; leaf++) {
      ColumnMetaData chunk = requireNonNull(chunks.get(leaf).getMeta_data()).deepCopy();
      copyPages(chunk, output);
      chunk.unsetIndex_page_offset();
      chunk.unsetBloom_filter_offset();
      chunk.unsetBloom_filter_length();
      if (orders == null || !orders.get(leaf).isSetTYPE_ORDER()) {
        chunk.unsetStatistics();
      }
      copies.add(new ColumnChunk(0).setMeta_data(chunk));
    }
    return copies;
  }

  public void writeFooter(FileChannel output) throws IOException {
    var bytes = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, bytes);
    BytesUtils.writeIntLittleEndian(bytes, bytes.size());
    bytes.write(ParquetFileWriter.MAGIC);
    bytes.writeTo(Channels.newOutputStream(output));
  }

  /** With the type "object", pandas derives a column's type from the Parquet schema. */
  private KeyValue removePandasTypes(KeyValue entry, Set<String> columnNames) {
    try {
      JsonNode json = new ObjectMapper().readTree(requireNonNullElse(entry.getValue(), "{}"));
      for (JsonNode column : json.path("columns")) {
        if (column instanceof ObjectNode object
            && columnNames.contains(column.path("field_name").asText())) {
          object.put("numpy_type", "object").put("pandas_type", "object");
        }
      }
      return entry.deepCopy().setValue(json.toString());
    } catch (JsonProcessingException _) {
      throw FileErrors.createError(file, "the pandas metadata is not valid JSON");
    }
  }

  /** Appends the pages of {@code chunk} to {@code output}, and updates its offsets. */
  private void copyPages(ColumnMetaData chunk, FileChannel output) throws IOException {
    long dataOffset = chunk.getData_page_offset();
    long dictionaryOffset = chunk.getDictionary_page_offset();
    long start = dictionaryOffset > 0 ? Math.min(dictionaryOffset, dataOffset) : dataOffset;
    chunk.setData_page_offset(output.position() + dataOffset - start);
    chunk
        .setDictionary_page_offset(output.position())
        .setDictionary_page_offsetIsSet(start < dataOffset);
    try (FileChannel input = FileChannel.open(file)) {
      long end = start + chunk.getTotal_compressed_size();
      while (start < end) {
        if (end > input.size()) {
          throw FileErrors.createAccessError(file, new EOFException());
        }
        start += input.transferTo(start, end - start, output);
      }
    }
  }

  private static List<List<SchemaElement>> splitFields(Path file, List<SchemaElement> schema) {
    List<List<SchemaElement>> fields = new ArrayList<>();
    int remainingCount = 0;
    for (SchemaElement element : schema.subList(1, schema.size())) {
      if (remainingCount == 0) {
        fields.add(new ArrayList<>());
        remainingCount = 1;
      }
      LogicalType annotation = element.getLogicalType();
      if (annotation != null && !annotation.isSet()) {
        // Thrift has skipped an annotation that is newer than the library.
        throw FileErrors.createError(
            file,
            "the field \"%s\" has an unknown logical type, which Parquet output would lose; write CSV instead"
                .formatted(element.getName()));
      }
      fields.getLast().add(element);
      remainingCount += element.getNum_children() - 1;
    }
    return fields;
  }

  private static int countLeaves(List<List<SchemaElement>> fields) {
    return (int)
        fields.stream()
            .flatMap(List::stream)
            .filter(element -> element.getNum_children() == 0)
            .count();
  }
}
