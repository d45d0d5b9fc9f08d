package dev.fdrepair.cli.file;

import com.google.common.base.CharMatcher;
import dev.fdrepair.core.FdRepairException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;

/** Decodes text files strictly: a byte that is invalid in the encoding is an error. */
public final class TextFiles {
  static final char BYTE_ORDER_MARK = 0xFEFF;
  public static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private TextFiles() {}

  /**
   * Returns the content of {@code file} without a byte order mark. A decoding error ends with
   * {@code hint}.
   */
  public static String readText(Path file, Charset encoding, String hint) {
    try {
      return CharMatcher.is(BYTE_ORDER_MARK).trimLeadingFrom(Files.readString(file, encoding));
    } catch (IOException failure) {
      throw createReadError(file, encoding, failure, hint);
    }
  }

  public static String getEncodingHint(String option) {
    return "pass the file's encoding, such as %s windows-1252 or %s utf-16"
        .formatted(option, option);
  }

  /** Describes {@code failure}. For a decoding failure, names the line and adds {@code hint}. */
  static FdRepairException createReadError(
      Path file, Charset encoding, IOException failure, String hint) {
    if (!(failure instanceof CharacterCodingException)) {
      return FileErrors.createAccessError(file, failure);
    }
    return FileErrors.createError(
        file + ":" + findUndecodableLine(file, encoding),
        "the text is not valid " + encoding + "; " + hint);
  }

  private static long findUndecodableLine(Path file, Charset encoding) {
    try (var reader =
        new BufferedReader(new InputStreamReader(Files.newInputStream(file), encoding))) {
      return 1 + reader.lines().takeWhile(line -> line.indexOf(REPLACEMENT_CHARACTER) < 0).count();
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }
}
