package dev.fdrepair.formats.csv;

import com.google.common.collect.Lists;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import dev.fdrepair.formats.io.TextFiles;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.zip.GZIPOutputStream;

/**
 * Writes CSV with LF line ends. With gzip, the header and the rows are separate members, so that
 * parts are merged without decompression.
 */
public record CsvFormat(CsvDialect dialect, Charset encoding, HeaderFormat header, boolean isGzip)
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

  public CsvFormat {
    dialect.checkNullValue();
    Optional<Charset> markedEncoding = TextFiles.findDeclaredEncoding("a".getBytes(encoding));
    if (markedEncoding.isPresent()) {
      // This encoder would write a byte order mark before the rows of each part.
      encoding = markedEncoding.get();
      header =
          new HeaderFormat(
              true, header.declaresDelimiter, header.hasColumnNames, header.originalNames);
    }
  }

  public static CsvFormat of(CsvOptions options) {
    return new CsvFormat(
        options.createDialect(options.getDelimiter().orElse(',')),
        options.getEncoding(),
        new HeaderFormat(false, false, true, Map.of()),
        false);
  }

  public CsvFormat withDelimiter(char delimiter) {
    return new CsvFormat(
        new CsvDialect(
            delimiter,
            dialect.quote(),
            dialect.escape(),
            dialect.nullValue(),
            dialect.escapesOnlyInQuotes()),
        encoding,
        header,
        isGzip);
  }

  public CsvFormat withEscapeMark() {
    return new CsvFormat(dialect.withEscapeMark(true), encoding, header, isGzip);
  }

  public CsvFormat withGzip(boolean isEnabled) {
    return new CsvFormat(dialect, encoding, header, isEnabled);
  }

  @Override
  public String getExtension() {
    return isGzip ? ".csv.gz" : ".csv";
  }

  @Override
  public RowWriter createWriter(Path file, List<String> columnNames) {
    try {
      byte[] headerBytes = encodeHeader(columnNames, /* needsQuotingMark= */ false);
      var output = new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES);
      output.write(headerBytes);
      return new CsvRowWriter(
          createEncoder(output),
          this,
          columnNames,
          () -> FileErrors.runUnchecked(() -> quoteHeader(file, columnNames)));
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  @Override
  public void mergeFiles(List<Path> parts, Path target, List<String> columnNames)
      throws IOException {
    int headerLength = encodeHeader(columnNames, /* needsQuotingMark= */ false).length;
    byte[] quotedHeader = encodeHeader(columnNames, /* needsQuotingMark= */ true);
    Files.move(parts.getFirst(), target);
    for (Path part : parts.subList(1, parts.size())) {
      boolean hasQuotedHeader = startsWithBytes(part, quotedHeader);
      if (hasQuotedHeader) {
        quoteHeader(target, columnNames);
      }
      moveRows(part, hasQuotedHeader ? quotedHeader.length : headerLength, target);
    }
  }

  /** Rewrites {@code file} with the header that {@link CsvHeader#hasQuotingMark} describes. */
  private void quoteHeader(Path file, List<String> columnNames) throws IOException {
    byte[] quotedHeader = encodeHeader(columnNames, /* needsQuotingMark= */ true);
    if (!startsWithBytes(file, quotedHeader)) {
      Path original = Files.move(file, file.resolveSibling("." + UUID.randomUUID()));
      Files.write(file, quotedHeader);
      moveRows(original, encodeHeader(columnNames, /* needsQuotingMark= */ false).length, file);
    }
  }

  private static boolean startsWithBytes(Path file, byte[] prefix) throws IOException {
    try (InputStream bytes = Files.newInputStream(file)) {
      return Arrays.equals(bytes.readNBytes(prefix.length), prefix);
    }
  }

  /** Appends the bytes after {@code headerLength} to {@code target}, and deletes {@code source}. */
  private static void moveRows(Path source, int headerLength, Path target) throws IOException {
    try (FileChannel input = FileChannel.open(source, StandardOpenOption.DELETE_ON_CLOSE);
        FileChannel output = FileChannel.open(target, StandardOpenOption.WRITE)) {
      output.position(output.size());
      long position = headerLength;
      while (position < input.size()) {
        position += input.transferTo(position, input.size() - position, output);
      }
    }
  }

  private Writer createEncoder(OutputStream output) throws IOException {
    return new BufferedWriter(
        new OutputStreamWriter(
            isGzip ? new GZIPOutputStream(output, BUFFER_BYTES) : output, encoding.newEncoder()));
  }

  private byte[] encodeHeader(List<String> columnNames, boolean needsQuotingMark)
      throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (Writer text = createEncoder(bytes)) {
      if (header.hasByteOrderMark) {
        text.write(TextFiles.BYTE_ORDER_MARK);
      }
      if (header.declaresDelimiter) {
        text.write("sep=" + dialect.delimiter() + "\n");
      }
      if (header.hasColumnNames) {
        text.append(
                String.join(
                    String.valueOf(dialect.delimiter()),
                    formatNames(columnNames, needsQuotingMark)))
            .append('\n');
      }
    }
    return bytes.toByteArray();
  }

  /** Returns the fields of the header, or none if it is not written. */
  List<String> getHeaderFields(List<String> columnNames) {
    return header.hasColumnNames
        ? Lists.transform(columnNames, name -> header.originalNames.getOrDefault(name, name))
        : List.of();
  }

  /**
   * Quotes keep a name's surrounding spaces. Around the first name, they rule out other delimiters
   * and a byte order mark.
   */
  private List<String> formatNames(List<String> columnNames, boolean needsQuotingMark) {
    String allNames = String.join("", columnNames);
    boolean hasOtherDelimiter =
        header.originalNames.isEmpty()
            && CsvHeader.USUAL_DELIMITERS.stream()
                .anyMatch(delimiter ->
                    delimiter != dialect.delimiter() && allNames.indexOf(delimiter) >= 0);
    List<String> names = getHeaderFields(columnNames);
    List<Integer> plainIndexes = dialect.findPlainNames(names);
    int markedIndex =
        needsQuotingMark
                && !plainIndexes.isEmpty()
                && plainIndexes.stream().map(names::get).noneMatch(CsvHeader::isPadded)
            ? plainIndexes.getFirst()
            : -1;
    List<String> fields = new ArrayList<>();
    for (String text : names) {
      var field = new StringBuilder();
      if (!text.isEmpty()) {
        boolean isAmbiguousStart =
            hasOtherDelimiter
                || (!header.hasByteOrderMark && text.charAt(0) == TextFiles.BYTE_ORDER_MARK);
        dialect.appendField(
            text,
            CsvHeader.isPadded(text)
                || fields.size() == markedIndex
                || (isAmbiguousStart && fields.isEmpty()),
            field);
      }
      fields.add(field.toString());
    }
    return fields;
  }
}
