package dev.fdrepair.formats.csv;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.TextFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The text of a CSV file, after its byte order mark, its {@code sep=} line and the lines that the
 * options skip.
 *
 * @param encoding that of the byte order mark, or else that of the options
 * @param declaredDelimiter the delimiter in a first line such as {@code sep=;}
 */
record CsvInput(
    Path path,
    CsvOptions options,
    boolean isGzip,
    Charset encoding,
    boolean hasByteOrderMark,
    Optional<Character> declaredDelimiter) {
  private static final int PREFIX_BYTES = 64;
  private static final int SUFFIX_BYTES = 4096;
  private static final Pattern TOTALS_ROW =
      Pattern.compile("(?i)[\r\n]\"?(grand )?totals?:?\"?[,;\t|].*+\\s*\\z");
  private static final Pattern DELIMITER_DECLARATION =
      Pattern.compile("\uFEFF?(\"?)(?i:sep)=([\\p{Punct} \t&&[^\"#]])\\1[\r\n]");

  /** Reads what the first bytes of {@code path} declare. */
  static CsvInput openInput(Path path, CsvOptions options) {
    try (InputStream bytes = TextFiles.openStream(path)) {
      byte[] prefix = bytes.readNBytes(PREFIX_BYTES);
      Optional<Charset> declaredEncoding = TextFiles.findDeclaredEncoding(prefix);
      Charset encoding = declaredEncoding.orElse(options.getEncoding());
      Matcher declaration = DELIMITER_DECLARATION.matcher(new String(prefix, encoding));
      return new CsvInput(
          path,
          options,
          bytes instanceof GzipCompressorInputStream,
          encoding,
          declaredEncoding.isPresent(),
          declaration.lookingAt() ? Optional.of(declaration.group(2).charAt(0)) : Optional.empty());
    } catch (IOException failure) {
      throw FileErrors.createAccessError(path, failure);
    }
  }

  /** Returns a parser that rejects malformed quoting and leaves field counts to its handler. */
  static CsvReader.CsvReaderBuilder createParser(char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  /**
   * Parses the records of {@code range} for as long as {@code visitor} returns true. The parser
   * does not count skipped lines.
   *
   * @param filter can take lines out of the range's bytes
   */
  <T> void parseRecords(
      CsvRange range,
      UnaryOperator<InputStream> filter,
      CsvDialect dialect,
      int maxFieldLength,
      CsvCallbackHandler<T> handler,
      @Nullable EscapedLines escapedLines,
      Predicate<T> visitor) {
    try (InputStream bytes = TextFiles.openStream(path)) {
      BufferedReader text = decodeRange(bytes, range, filter);
      CsvReader<T> reader =
          createParser(dialect.delimiter())
              .quoteCharacter(dialect.quote())
              .maxBufferSize(maxFieldLength)
              .build(
                  handler,
                  dialect.hasEscape()
                      ? new CsvEscapeReader(
                          text, dialect, escapedLines, endsLinesWithLineFeed(range, dialect))
                      : text);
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

  private boolean endsLinesWithLineFeed(CsvRange range, CsvDialect dialect) throws IOException {
    if (range.start() > 0) {
      return true;
    }
    try (InputStream bytes = TextFiles.openStream(path)) {
      return CsvEscapeReader.endsLinesWithLineFeed(
          decodeRange(bytes, range, UnaryOperator.identity()), dialect);
    }
  }

  private BufferedReader decodeRange(
      InputStream bytes, CsvRange range, UnaryOperator<InputStream> filter) throws IOException {
    bytes.skipNBytes(range.start());
    var text =
        new BufferedReader(
            new InputStreamReader(
                filter.apply(ByteStreams.limit(bytes, range.end() - range.start())),
                encoding.newDecoder()));
    if (range.start() == 0) {
      skipByteOrderMark(text);
      int remainingLineCount = getSkippedLineCount();
      while (remainingLineCount > 0 && text.readLine() != null) {
        remainingLineCount--;
      }
    }
    return text;
  }

  /** Whether the first field of an uncompressed file's last line is a word such as "Total". */
  boolean endsWithTotalsRow() {
    try (InputStream bytes = Files.newInputStream(path)) {
      bytes.skipNBytes(Math.max(0, Files.size(path) - SUFFIX_BYTES));
      return TOTALS_ROW.matcher(new String(bytes.readNBytes(SUFFIX_BYTES), encoding)).find();
    } catch (IOException failure) {
      throw createReadError(failure);
    }
  }

  int getSkippedLineCount() {
    return Math.max(options.getSkippedLineCount(), declaredDelimiter.isPresent() ? 1 : 0);
  }

  String describeLine(long line) {
    return path + ":" + line;
  }

  private FdRepairException createReadError(IOException failure) {
    return TextFiles.createReadError(
        path, encoding, failure, TextFiles.getEncodingHint("--encoding"));
  }

  private static void skipByteOrderMark(BufferedReader text) throws IOException {
    text.mark(1);
    if (text.read() != TextFiles.BYTE_ORDER_MARK) {
      text.reset();
    }
  }

  /** Unwraps the parser's I/O failures, to distinguish them from those of the visitor. */
  private static boolean hasNextRecord(Iterator<?> records) throws IOException {
    try {
      return records.hasNext();
    } catch (UncheckedIOException failure) {
      throw requireNonNull(failure.getCause());
    }
  }
}
