package dev.fdrepair.cli.command;

import java.util.HexFormat;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the id of a decision or an exception. */
final class DecisionIdConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    if (!text.matches("\\p{XDigit}{16}")) {
      throw new TypeConversionException(
          "expected an id of 16 hexadecimal digits, but got '" + text + "'");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }
}
