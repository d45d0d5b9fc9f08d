package dev.fdrepair.distribution.cli;

import static java.util.stream.Collectors.joining;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A generated table with the key {@code id} and the columns {@code c1}, {@code c2} and so on.
 *
 * @param cells maps a row index and a column index to the cell
 */
record LimitTable(
    int rowCount, int columnCount, String rules, BiFunction<Integer, Integer, String> cells)
    implements RowSource {
  static final int MAX_CELL_BYTES = RowLimits.MAX_CELL_BYTES;
  static final String REFERENCE_NAME = "codes";

  /** The most reference values that rules may use. */
  static final LimitTable REFERENCE =
      new LimitTable(500_000, 3, "", (row, column) -> column == 2 ? "VALUE " + row : "" + row);

  /** Each shape reaches one documented limit, or makes one intermediate result outgrow the heap. */
  enum Shape {
    LONG_VALUES,
    LONG_DETERMINANTS,
    LONG_PRIMARY_KEYS,
    WIDE_ROWS,
    MOST_RULES,
    WIDEST_DETERMINANT,
    MANY_COLUMNS,
    ONE_GROUP_OF_DISTINCT_VALUES,
    ALL_GROUPS_VIOLATED,
    LARGEST_REFERENCE,
    LONG_VALUE_WINS_A_LARGE_GROUP,
    SHARED_DEPENDENT,
    LONG_SEQUENCES
  }

  static LimitTable createTable(Shape shape, long seed) {
    int groupSize = 3 + new Random(seed).nextInt(4);
    BiFunction<Integer, Integer, String> mostlyClean =
        (row, column) ->
            column > 1 && Math.floorMod(Hashes.mixBits(seed + 4_099L * row + column), 25) == 0
                ? "wrong" + row
                : "v" + row / groupSize;
    return switch (shape) {
      case LONG_VALUES -> createPadded(150, 3, "c1 -> c2", mostlyClean, List.of(2), MAX_CELL_BYTES);
      case LONG_DETERMINANTS ->
          createPadded(150, 3, "c1 -> c2", mostlyClean, List.of(1), MAX_CELL_BYTES);
      case LONG_PRIMARY_KEYS ->
          createPadded(150, 3, "c1 -> c2", mostlyClean, List.of(0), MAX_CELL_BYTES);
      case WIDE_ROWS ->
          createPadded(
              50,
              32,
              "c1 -> " + listColumns(2, 32),
              mostlyClean,
              IntStream.range(2, 32).boxed().toList(),
              100_000);
      case MOST_RULES ->
          new LimitTable(
              2_000,
              91,
              IntStream.rangeClosed(1, 40)
                  .mapToObj(column -> "c" + column + " -> " + listColumns(41, 91))
                  .collect(joining("\n")),
              mostlyClean);
      case WIDEST_DETERMINANT ->
          new LimitTable(
              30_000,
              34,
              listColumns(1, 33) + " -> c33",
              (row, column) -> mostlyClean.apply(row, column == 33 ? 2 : 1));
      case MANY_COLUMNS ->
          new LimitTable(2_000, 2_002, "c1 -> " + listColumns(2, 2_002), mostlyClean);
      case ONE_GROUP_OF_DISTINCT_VALUES ->
          new LimitTable(600_000, 3, "c1 -> c2", (row, column) -> column == 1 ? "key" : "v" + row);
      case ALL_GROUPS_VIOLATED ->
          new LimitTable(
              600_000, 3, "c1 -> c2", (row, column) -> "v" + (column == 1 ? row / 2 : row));
      case LARGEST_REFERENCE ->
          new LimitTable(
              600_000,
              3,
              "c1 -> c2 from " + REFERENCE_NAME,
              (row, column) -> (column == 1 ? "" : "value ") + row / 2);
      case LONG_VALUE_WINS_A_LARGE_GROUP ->
          new LimitTable(
              600,
              4,
              "c1 -> c2\nprefer latest c3 for c2",
              (row, column) ->
                  switch (column) {
                    case 1 -> "key";
                    case 2 -> row == 0 ? padText("newest", MAX_CELL_BYTES) : "old";
                    default -> row == 0 ? "2" : "1";
                  });
      case SHARED_DEPENDENT ->
          createPadded(
              200_000,
              4,
              "c1 -> c3\nc2 -> c3",
              (row, column) -> row == 0 && column == 3 ? "wrong" : "v" + row / groupSize,
              List.of(3),
              800);
      case LONG_SEQUENCES ->
          new LimitTable(
              600_000,
              4,
              "c1 -> c2\nprefer latest c3 for c2",
              (row, column) ->
                  column == 3 ? "%d%030d".formatted(row, row) : mostlyClean.apply(row, column));
    };
  }

  /** Returns {@code length} incompressible characters that are a function of {@code prefix}. */
  static String padText(String prefix, int length) {
    byte[] bytes = new byte[length / 2];
    new Random(prefix.hashCode()).nextBytes(bytes);
    return (prefix + "-" + HexFormat.of().formatHex(bytes)).substring(0, length);
  }

  String getKey(int row) {
    String cell = cells.apply(row, 0);
    return cell.length() > 1_000 ? cell : Integer.toString(row);
  }

  @Override
  public List<String> getColumnNames() {
    return Stream.concat(Stream.of("id"), streamColumns(1, columnCount)).toList();
  }

  @Override
  public int getSplitCount() {
    return 1;
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    var builder = new RowBuilder(columnCount);
    for (int row = 0; row < rowCount; row++) {
      builder.addCell(Value.of(getKey(row)));
      for (int column = 1; column < columnCount; column++) {
        builder.addCell(Value.of(cells.apply(row, column)));
      }
      builder.emitRow(sink, row + 1L);
    }
  }

  private static LimitTable createPadded(
      int rowCount,
      int columnCount,
      String rules,
      BiFunction<Integer, Integer, String> cells,
      List<Integer> paddedColumns,
      int length) {
    return new LimitTable(
        rowCount,
        columnCount,
        rules,
        (row, column) -> {
          String text = column == 0 ? Integer.toString(row) : cells.apply(row, column);
          return paddedColumns.contains(column) ? padText(column + text, length) : text;
        });
  }

  private static String listColumns(int first, int end) {
    return streamColumns(first, end).collect(joining(", "));
  }

  private static Stream<String> streamColumns(int first, int end) {
    return IntStream.range(first, end).mapToObj(column -> "c" + column);
  }
}
