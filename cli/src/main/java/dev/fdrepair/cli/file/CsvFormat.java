package dev.fdrepair.cli.file;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes CSV with LF line ends. NULL is an empty field, and the empty string is quoted. */
record CsvFormat(char delimiter, char quote, Charset encoding, boolean hasByteOrderMark)
    implements FileFormat {
  static CsvFormat of(CsvOptions options) {
    return new CsvFormat(
        options.delimiter().orElse(','), options.getQuoteCharacter(), options.encoding(), false);
  }

  CsvFormat withDelimiter(char newDelimiter) {
    return new CsvFormat(newDelimiter, quote, encoding, hasByteOrderMark);
  }

  @Override
  public String getExtension() {
    return ".csv";
  }

  @Override
  public RowWriter createWriter(Path file, List<String> columnNames) {
    try {
      return new CsvRowWriter(startFile(Files.newOutputStream(file), columnNames), this);
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  @Override
  public void mergeFiles(List<Path> parts, Path target, List<String> columnNames)
      throws IOException {
    var header = new ByteArrayOutputStream();
    startFile(header, columnNames).close();
    Files.move(parts.getFirst(), target);
    try (FileChannel output = FileChannel.open(target, StandardOpenOption.WRITE)) {
      output.position(output.size());
      for (Path part : parts.subList(1, parts.size())) {
        try (FileChannel input = FileChannel.open(part, StandardOpenOption.DELETE_ON_CLOSE)) {
          long position = header.size();
          while (position < input.size()) {
            position += input.transferTo(position, input.size() - position, output);
          }
        }
      }
    }
  }

  private String toField(Value cell) {
    String text = cell.toString();
    if (quote == CsvOptions.NO_QUOTE && CharMatcher.anyOf(delimiter + "\r\n").matchesAnyOf(text)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "a cell contains the delimiter or a line break, which --quote none cannot write");
    }
    return text;
  }

  private CsvWriter startFile(OutputStream output, List<String> columnNames) throws IOException {
    Writer writer = new OutputStreamWriter(output, encoding.newEncoder());
    if (hasByteOrderMark) {
      writer.write(TextFiles.BYTE_ORDER_MARK);
    }
    return CsvWriter.builder()
        .fieldSeparator(delimiter)
        .quoteCharacter(quote)
        .lineDelimiter(LineDelimiter.LF)
        .quoteStrategy(
            quote == CsvOptions.NO_QUOTE ? QuoteStrategies.REQUIRED : new BlankFieldQuoting())
        .build(writer)
        .writeRecord(columnNames);
  }

  /** Quotes the empty string, and white space, which {@link CsvFile} could take for a blank row. */
  private static final class BlankFieldQuoting implements QuoteStrategy {
    @Override
    public boolean quoteEmpty(int line, int fieldIndex) {
      return true;
    }

    @Override
    public boolean quoteValue(int line, int fieldIndex, String value) {
      return CharMatcher.whitespace().matchesAllOf(value);
    }
  }

  private record CsvRowWriter(CsvWriter writer, CsvFormat format) implements RowWriter {
    @Override
    public void writeRow(List<@Nullable Value> cells) {
      try {
        CsvWriter.CsvWriterRecord fields = writer.writeRecord();
        for (Value cell : cells) {
          fields.writeField(cell == null ? null : format.toField(cell));
        }
        fields.endRecord();
      } catch (UncheckedIOException failure) {
        throw createWriteError(requireNonNull(failure.getCause()));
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
              "a cell has a character that "
                  + format.encoding
                  + " cannot encode; pass --encoding utf-8")
          : FdRepairException.from(failure);
    }
  }
}
