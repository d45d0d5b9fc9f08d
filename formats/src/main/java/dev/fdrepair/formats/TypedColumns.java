package dev.fdrepair.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.formats.io.TableFile;
import dev.fdrepair.formats.parquet.ParquetCodec;
import dev.fdrepair.formats.parquet.ParquetColumnTypes;
import dev.fdrepair.formats.parquet.ParquetFile;
import it.unimi.dsi.fastutil.doubles.DoubleOpenHashSet;
import it.unimi.dsi.fastutil.doubles.DoubleSet;
import java.nio.BufferUnderflowException;
import java.time.DateTimeException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.parquet.schema.Type;

/**
 * Relates text from elsewhere to the typed Parquet columns of an input. One value has many texts,
 * such as 5, 5.0 and 5.00, but cells are compared as text.
 */
public record TypedColumns(InputFiles input) {
  private static final Pattern FRACTION = Pattern.compile("[+-]?\\d*+\\.0*+\\d++([eE]-\\d+)?");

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
    UnaryOperator<String> floatMatcher =
        createFloatMatcher(
            column, ParquetColumnTypes.of(List.copyOf(canonicalizersByType.keySet())).types());
    // A value can be too precise for the types of some files.
    return text ->
        canonicalizersByType.values().stream()
            .map(canonicalizer -> canonicalizer.apply(text))
            .filter(converted -> !converted.equals(text))
            .findFirst()
            .orElseGet(() -> floatMatcher.apply(text));
  }

  /**
   * Returns a conversion that rounds a fraction only if a cell of {@code column} has the result.
   */
  private UnaryOperator<String> createFloatMatcher(String column, List<Type> types) {
    UnaryOperator<String> rounder = createFractionRounder(types);
    Supplier<DoubleSet> storedNumbers = Suppliers.memoize(() -> readNumbers(column));
    return text -> {
      String rounded = rounder.apply(text);
      return !rounded.equals(text) && storedNumbers.get().contains(Double.parseDouble(rounded))
          ? rounded
          : text;
    };
  }

  /**
   * Returns the conversion of a fraction to the nearest value, if {@code types} is one
   * floating-point type. Whole numbers can be identifiers, and are never rounded.
   */
  private static UnaryOperator<String> createFractionRounder(List<Type> types) {
    Optional<UnaryOperator<String>> rounder =
        types.size() == 1 ? ParquetCodec.findRounder(types.getFirst()) : Optional.empty();
    if (rounder.isEmpty()) {
      return UnaryOperator.identity();
    }
    return text -> FRACTION.matcher(text).matches() ? rounder.get().apply(text) : text;
  }

  private DoubleSet readNumbers(String column) {
    int index = new ColumnMatcher(input.getColumnNames()).findMatches(column).getFirst();
    DoubleSet numbers = new DoubleOpenHashSet();
    for (int split = 0; split < input.getSplitCount(); split++) {
      input.readSplit(
          split,
          (buffer, offsets, lengths, _) -> {
            if (lengths[index] != RowSink.NULL_LENGTH) {
              numbers.add(
                  Double.parseDouble(new String(buffer, offsets[index], lengths[index], UTF_8)));
            }
          });
    }
    return numbers;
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
