package dev.fdrepair.formats.io;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_32BE;
import static java.nio.charset.StandardCharsets.UTF_32LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.FdRepairException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Decodes text files strictly: a byte that is invalid in the encoding is an error. */
public final class TextFiles {
  public static final char BYTE_ORDER_MARK = 0xFEFF;
  public static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private static final int GZIP_BUFFER_BYTES = 64 << 10;

  private TextFiles() {}

  /**
   * Opens {@code file}, and decompresses it if it has the magic number of gzip. The JDK's decoder
   * would take a damaged member for the end of the file.
   */
  public static InputStream openStream(Path file) throws IOException {
    boolean isGzip = FileTypes.hasMagicNumber(file, "1f8b");
    InputStream bytes = Files.newInputStream(file);
    try {
      return isGzip
          ? GzipCompressorInputStream.builder()
              .setInputStream(new BufferedInputStream(bytes, GZIP_BUFFER_BYTES))
              .setDecompressConcatenated(true)
              .get()
          : bytes;
    } catch (IOException failure) {
      bytes.close();
      throw failure;
    }
  }

  /** Returns the encoding of the byte order mark with which {@code bytes} start. */
  public static Optional<Charset> findDeclaredEncoding(byte[] bytes) {
    return Stream.of(UTF_8, UTF_32LE, UTF_32BE, UTF_16LE, UTF_16BE)
        .filter(encoding ->
            Bytes.indexOf(bytes, String.valueOf(BYTE_ORDER_MARK).getBytes(encoding)) == 0)
        .findFirst();
  }

  /**
   * Returns the content of {@code file} without a byte order mark, which overrides {@code
   * encoding}. A decoding error ends with {@code hint}.
   */
  public static String readText(Path file, Charset encoding, String hint) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      CharsetDecoder decoder = findDeclaredEncoding(bytes).orElse(encoding).newDecoder();
      return CharMatcher.is(BYTE_ORDER_MARK)
          .trimLeadingFrom(decoder.decode(ByteBuffer.wrap(bytes)));
    } catch (IOException failure) {
      throw createReadError(file, encoding, failure, hint);
    }
  }

  public static String getEncodingHint(String option) {
    return "pass the file's encoding, such as %s windows-1252 or %s utf-16"
        .formatted(option, option);
  }

  /** Describes {@code failure}. For a decoding failure, names the line and adds {@code hint}. */
  public static FdRepairException createReadError(
      Path file, Charset encoding, IOException failure, String hint) {
    if (!(failure instanceof CharacterCodingException)) {
      return FileErrors.createAccessError(file, failure);
    }
    return FileErrors.createError(
        file + ":" + findUndecodableLine(file, encoding),
        "the text is not valid " + encoding + "; " + hint);
  }

  private static long findUndecodableLine(Path file, Charset encoding) {
    try (var reader = new BufferedReader(new InputStreamReader(openStream(file), encoding))) {
      return 1 + reader.lines().takeWhile(line -> line.indexOf(REPLACEMENT_CHARACTER) < 0).count();
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }
}
