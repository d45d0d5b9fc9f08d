package dev.fdrepair.cli.command;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a pass number. */
final class PassNumberConverter implements ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    if (!text.matches("[1-9]\\d{0,8}")) {
      throw new TypeConversionException("expected a pass number from 1, but got '" + text + "'");
    }
    return Integer.valueOf(text);
  }
}
