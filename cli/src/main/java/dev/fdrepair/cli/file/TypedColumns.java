package dev.fdrepair.cli.file;

import dev.fdrepair.core.ColumnMatcher;
import java.nio.BufferUnderflowException;
import java.time.DateTimeException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.parquet.schema.Type;

/**
 * Relates text from elsewhere to the typed Parquet columns of an input. One value has many texts,
 * such as 5, 5.0 and 5.00, but cells are compared as text.
 */
public record TypedColumns(InputFiles input) {
  /**
   * Returns the conversion of a value's text to that which it has in {@code column}. Text that does
   * not fit the type stays unchanged, as does all text if a file has no type for the column.
   */
  public UnaryOperator<String> createConverter(String column) {
    Map<Type, UnaryOperator<String>> canonicalizersByType = new LinkedHashMap<>();
    for (TableFile file : input.getFiles()) {
      Optional<UnaryOperator<String>> canonicalizer = findCanonicalizer(file, column);
      if (canonicalizer.isEmpty()) {
        return UnaryOperator.identity();
      }
      Type type =
          ((ParquetFile) file)
              .getType(new ColumnMatcher(file.getColumnNames()).findMatches(column).getFirst());
      if (!ParquetColumnTypes.isUntyped(type)) {
        canonicalizersByType.putIfAbsent(type, canonicalizer.get());
      }
    }
    // A value can be too precise for the types of some files.
    return text ->
        canonicalizersByType.values().stream()
            .map(canonicalizer -> canonicalizer.apply(text))
            .filter(converted -> !converted.equals(text))
            .findFirst()
            .orElse(text);
  }

  /**
   * Throws INVALID_INPUT if a file has another text for one of the stored values, because a load
   * would insert that key again.
   */
  public void checkKeyFormats(Map<String, List<String>> storedValuesByKeyColumn) {
    storedValuesByKeyColumn.forEach((column, storedValues) -> {
      for (TableFile file : input.getFiles()) {
        findCanonicalizer(file, column)
            .ifPresent(canonicalizer -> checkKeyFormat(file, column, storedValues, canonicalizer));
      }
    });
  }

  private static void checkKeyFormat(
      TableFile file,
      String column,
      List<String> storedValues,
      UnaryOperator<String> canonicalizer) {
    for (String stored : storedValues) {
      String loaded = canonicalizer.apply(stored);
      if (!loaded.equals(stored)) {
        throw FileErrors.createError(
            file.getPath(),
            ("the table has '%s' in the key column \"%s\", but this file's type reads that value as"
                    + " '%s', which is another key; give the column the type of the table's first load")
                .formatted(stored, column, loaded));
      }
    }
  }

  private static Optional<UnaryOperator<String>> findCanonicalizer(TableFile file, String column) {
    if (!(file instanceof ParquetFile parquet)) {
      return Optional.empty();
    }
    return new ColumnMatcher(file.getColumnNames())
        .findMatches(column).stream()
            .findFirst()
            .flatMap(parquet::findCanonicalizer)
            .map(canonicalizer -> text -> canonicalizeIfValid(canonicalizer, text));
  }

  private static String canonicalizeIfValid(UnaryOperator<String> canonicalizer, String text) {
    try {
      return canonicalizer.apply(text);
    } catch (IllegalArgumentException
        | ArithmeticException
        | DateTimeException
        | IndexOutOfBoundsException
        | BufferUnderflowException _) {
      return text;
    }
  }
}
