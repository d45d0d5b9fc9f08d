package dev.fdrepair.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.csv.CsvOptions;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that describe CSV input or output. */
class CsvDialectOptions {
  private static final String PUNCTUATION = "[\\p{Punct}&&[^#,;|]]";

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

  @Option(
      names = "--escape",
      paramLabel = "CHAR",
      order = 51,
      converter = EscapeConverter.class,
      description =
          "The CSV character that makes the next quote or delimiter literal. Default: quotes are doubled.")
  @Nullable Character escape;

  @Option(
      names = "--null-value",
      paramLabel = "TEXT",
      order = 51,
      description = "The CSV field that is NULL, such as NA or \"\". Default: an empty field.")
  @Nullable String nullValue;

  CsvOptions toCsvOptions() {
    if (delimiter != null && (delimiter.equals(quote) || delimiter.equals(escape))) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected --quote and --escape to differ from --delimiter '" + delimiter + "'");
    }
    return CsvOptions.DEFAULT
        .withOption(CsvOptions.DELIMITER, delimiter)
        .withOption(CsvOptions.ENCODING, encoding)
        .withOption(CsvOptions.QUOTE, quote)
        .withOption(CsvOptions.ESCAPE, escape)
        .withOption(CsvOptions.NULL_VALUE, nullValue);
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
      if (!text.matches(PUNCTUATION)) {
        throw new TypeConversionException(
            "expected 'none' or one punctuation character other than #,;| but got '" + text + "'");
      }
      return text.charAt(0);
    }
  }

  static final class EscapeConverter implements ITypeConverter<Character> {
    @Override
    public Character convert(String text) {
      if (!text.matches(PUNCTUATION)) {
        throw new TypeConversionException(
            "expected one punctuation character other than #,;| but got '" + text + "'");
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
