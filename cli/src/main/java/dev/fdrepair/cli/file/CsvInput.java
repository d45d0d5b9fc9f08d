package dev.fdrepair.cli.file;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.fdrepair.core.FdRepairException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.Predicate;

/** The text of a CSV file, after its byte order mark and the lines that the options skip. */
record CsvInput(Path path, CsvOptions options) {
  /** Returns a parser that rejects malformed quoting and leaves field counts to its handler. */
  static CsvReader.CsvReaderBuilder createParser(char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  /** Parses the records of {@code range} for as long as {@code visitor} returns true. */
  <T> void parseRecords(
      CsvRange range, char delimiter, CsvCallbackHandler<T> handler, Predicate<T> visitor) {
    try (InputStream bytes = Files.newInputStream(path)) {
      bytes.skipNBytes(range.start());
      var text =
          new BufferedReader(
              new InputStreamReader(
                  ByteStreams.limit(bytes, range.end() - range.start()),
                  options.encoding().newDecoder()));
      CsvReader<T> reader =
          createParser(delimiter).quoteCharacter(options.getQuoteCharacter()).build(handler, text);
      if (range.start() == 0) {
        skipByteOrderMark(text);
        reader.skipLines(options.skippedLineCount().orElse(0));
      }
      Iterator<T> records = reader.iterator();
      while (hasNextRecord(records)) {
        if (!visitor.test(records.next())) {
          return;
        }
      }
    } catch (IOException failure) {
      throw createReadError(failure);
    }
  }

  boolean hasByteOrderMark() {
    try (BufferedReader text = Files.newBufferedReader(path, options.encoding())) {
      return text.read() == TextFiles.BYTE_ORDER_MARK;
    } catch (IOException failure) {
      throw createReadError(failure);
    }
  }

  String describeLine(long line) {
    return path + ":" + line;
  }

  private FdRepairException createReadError(IOException failure) {
    return TextFiles.createReadError(
        path, options.encoding(), failure, TextFiles.getEncodingHint("--encoding"));
  }

  /** Unwraps the parser's I/O failures, to distinguish them from those of the visitor. */
  private static boolean hasNextRecord(Iterator<?> records) throws IOException {
    try {
      return records.hasNext();
    } catch (UncheckedIOException failure) {
      throw requireNonNull(failure.getCause());
    }
  }

  private static void skipByteOrderMark(BufferedReader text) throws IOException {
    text.mark(1);
    if (text.read() != TextFiles.BYTE_ORDER_MARK) {
      text.reset();
    }
  }
}
