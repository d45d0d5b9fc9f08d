package dev.fdrepair.cli.file;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16BE;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes CSV with LF line ends. With gzip, the header and the rows are separate members, so that
 * parts are merged without decompression.
 */
record CsvFormat(CsvDialect dialect, Charset encoding, HeaderFormat header, boolean isGzip)
    implements FileFormat {
  private static final int BUFFER_BYTES = 64 << 10;

  /**
   * What precedes the rows.
   *
   * @param declaresDelimiter whether the first line is {@code sep=} and the delimiter
   * @param originalNames the header field by column name, which is generated if the field is empty
   *     or repeated
   */
  record HeaderFormat(
      boolean hasByteOrderMark,
      boolean declaresDelimiter,
      boolean hasColumnNames,
      Map<String, String> originalNames) {}

  CsvFormat {
    dialect.checkNullValue();
    if (encoding.equals(UTF_16)) {
      // This encoder would write a byte order mark before the rows of each part.
      encoding = UTF_16BE;
      header =
          new HeaderFormat(
              true, header.declaresDelimiter, header.hasColumnNames, header.originalNames);
    }
  }

  static CsvFormat of(CsvOptions options) {
    return new CsvFormat(
        options.createDialect(options.getDelimiter().orElse(',')),
        options.getEncoding(),
        new HeaderFormat(false, false, true, Map.of()),
        false);
  }

  CsvFormat withDelimiter(char delimiter) {
    return new CsvFormat(
        new CsvDialect(delimiter, dialect.quote(), dialect.escape(), dialect.nullValue()),
        encoding,
        header,
        isGzip);
  }

  CsvFormat withGzip(boolean isEnabled) {
    return new CsvFormat(dialect, encoding, header, isEnabled);
  }

  @Override
  public String getExtension() {
    return isGzip ? ".csv.gz" : ".csv";
  }

  @Override
  public RowWriter createWriter(Path file, List<String> columnNames) {
    try {
      byte[] headerBytes = encodeHeader(columnNames);
      var output = new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES);
      output.write(headerBytes);
      return new CsvRowWriter(createEncoder(output), dialect, encoding, new StringBuilder());
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  @Override
  public void mergeFiles(List<Path> parts, Path target, List<String> columnNames)
      throws IOException {
    int headerLength = encodeHeader(columnNames).length;
    Files.move(parts.getFirst(), target);
    try (FileChannel output = FileChannel.open(target, StandardOpenOption.WRITE)) {
      output.position(output.size());
      for (Path part : parts.subList(1, parts.size())) {
        try (FileChannel input = FileChannel.open(part, StandardOpenOption.DELETE_ON_CLOSE)) {
          long position = headerLength;
          while (position < input.size()) {
            position += input.transferTo(position, input.size() - position, output);
          }
        }
      }
    }
  }

  private Writer createEncoder(OutputStream output) throws IOException {
    return new BufferedWriter(
        new OutputStreamWriter(
            isGzip ? new GZIPOutputStream(output, BUFFER_BYTES) : output, encoding.newEncoder()));
  }

  private byte[] encodeHeader(List<String> columnNames) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (Writer text = createEncoder(bytes)) {
      if (header.hasByteOrderMark) {
        text.write(TextFiles.BYTE_ORDER_MARK);
      }
      if (header.declaresDelimiter) {
        text.write("sep=" + dialect.delimiter() + "\n");
      }
      if (header.hasColumnNames) {
        var line = new StringBuilder();
        for (String name : columnNames) {
          String field = header.originalNames.getOrDefault(name, name);
          if (!field.isEmpty()) {
            dialect.appendField(field, line);
          }
          line.append(dialect.delimiter());
        }
        text.append(line, 0, line.length() - 1).append('\n');
      }
    }
    return bytes.toByteArray();
  }

  private record CsvRowWriter(
      Writer writer, CsvDialect dialect, Charset encoding, StringBuilder line)
      implements RowWriter {
    @Override
    public void writeRow(List<@Nullable Value> cells) {
      line.setLength(0);
      for (Value cell : cells) {
        dialect.appendField(cell == null ? null : cell.toString(), line);
        line.append(dialect.delimiter());
      }
      if (line.length() == cells.size()
          && cells.getFirst() != null
          && !dialect.isNullQuoted()
          && dialect.quote() != CsvOptions.NO_QUOTE) {
        // Without quotes, this row of empty strings would be skipped as blank.
        line.insert(0, "" + dialect.quote() + dialect.quote());
      }
      line.setCharAt(line.length() - 1, '\n');
      try {
        writer.append(line);
      } catch (IOException failure) {
        throw createWriteError(failure);
      }
    }

    @Override
    public void close() {
      try {
        writer.close();
      } catch (IOException failure) {
        throw createWriteError(failure);
      }
    }

    private FdRepairException createWriteError(IOException failure) {
      return failure instanceof CharacterCodingException
          ? new FdRepairException(
              ErrorCode.INVALID_INPUT,
              "a cell has a character that " + encoding + " cannot encode; pass --encoding utf-8")
          : FdRepairException.from(failure);
    }
  }
}
