package dev.fdrepair.cli.file;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;

/**
 * A Parquet file's footer as it is stored. The library's own model of it loses the type annotations
 * that the library does not support, such as INTERVAL.
 *
 * @param offset the position of the footer in its file
 */
record ParquetFooter(FileMetaData metadata, long offset) {
  private static final int TRAILER_BYTES = Integer.BYTES + ParquetFileWriter.MAGIC.length;

  static ParquetFooter readFooter(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long end = channel.size() - TRAILER_BYTES;
      long offset =
          end - BytesUtils.readIntLittleEndian(Channels.newInputStream(channel.position(end)));
      return new ParquetFooter(
          Util.readFileMetaData(
              new BufferedInputStream(Channels.newInputStream(channel.position(offset)))),
          offset);
    }
  }

  /** Returns the mutable list of the root element and the columns. */
  List<SchemaElement> getSchemaElements() {
    return Objects.requireNonNull(metadata.getSchema());
  }

  /** Replaces the footer of {@code file}, from which this one was read. */
  void writeFooter(Path file) throws IOException {
    var bytes = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, bytes);
    BytesUtils.writeIntLittleEndian(bytes, bytes.size());
    bytes.write(ParquetFileWriter.MAGIC);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      bytes.writeTo(Channels.newOutputStream(channel.truncate(offset).position(offset)));
    }
  }
}
