package dev.fdrepair.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import dev.fdrepair.cli.file.CsvOptions;
import java.nio.charset.Charset;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that describe CSV input or output. */
class CsvDialectOptions {
  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      order = 50,
      converter = DelimiterConverter.class,
      description = "The CSV delimiter, or 'tab'. Default: that of the input's header, or a comma.")
  @Nullable Character delimiter;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      order = 51,
      converter = EncodingConverter.class,
      description = "The CSV encoding, such as windows-1252. Default: UTF-8.")
  Charset encoding = UTF_8;

  @Option(
      names = "--quote",
      paramLabel = "CHAR|none",
      order = 51,
      converter = QuoteConverter.class,
      description = "The CSV quote character, or 'none' if fields are never quoted. Default: \".")
  @Nullable Character quote;

  CsvOptions toCsvOptions() {
    return new CsvOptions(
        Optional.ofNullable(delimiter),
        encoding,
        getSkippedLineCount(),
        Optional.ofNullable(quote));
  }

  OptionalInt getSkippedLineCount() {
    return OptionalInt.empty();
  }

  static final class DelimiterConverter implements ITypeConverter<Character> {
    @Override
    public Character convert(String text) {
      if (text.equalsIgnoreCase("tab") || text.equals("\\t")) {
        return '\t';
      }
      if (!text.matches("[^\"#\r\n]") || text.length() != 1) {
        throw new TypeConversionException(
            "expected 'tab' or one character other than a quote or #, but got '" + text + "'");
      }
      return text.charAt(0);
    }
  }

  static final class QuoteConverter implements ITypeConverter<Character> {
    @Override
    public Character convert(String text) {
      if (text.equalsIgnoreCase("none")) {
        return CsvOptions.NO_QUOTE;
      }
      if (!text.matches("[\\p{Punct}&&[^#,;|]]")) {
        throw new TypeConversionException(
            "expected 'none' or one punctuation character other than #,;| but got '" + text + "'");
      }
      return text.charAt(0);
    }
  }

  static final class EncodingConverter implements ITypeConverter<Charset> {
    @Override
    public Charset convert(String text) {
      try {
        Charset encoding = Charset.forName(text);
        Preconditions.checkArgument(encoding.canEncode());
        return encoding;
      } catch (IllegalArgumentException _) {
        throw new TypeConversionException(
            "expected an encoding such as utf-8, utf-16 or windows-1252, but got '" + text + "'");
      }
    }
  }
}
