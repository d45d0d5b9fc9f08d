package dev.fdrepair.workload.random;

import static dev.fdrepair.workload.random.Draws.drawItem;
import static dev.fdrepair.workload.random.Draws.drawOptional;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The wrong cells of a {@link RandomWorkload}. Not modified after construction. */
final class RandomErrors {
  private enum ErrorType {
    PLACEHOLDER,
    REPEATED,
    BLOCK,
    NULL,
    SUBSTITUTION,
    TYPO
  }

  private static final List<ErrorType> ERROR_TYPES = List.of(ErrorType.values());
  private static final String PLACEHOLDER_PHONE = "0000000000";
  private static final long MAX_ATTEMPTS_PER_ROW = 20;

  private final RandomSchema schema;
  private final int rowCount;
  private final int[] noisyRows;
  private final double noisyFeedBias;
  private final double determinantBias;
  private final List<Column> determinants;
  private final List<Column> dependents;
  private final SplittableRandom random;
  private final Map<Entity, int[]> successorsByEntity = new HashMap<>();
  private final Map<Integer, Map<Integer, String>> wrongCellsByRow = new HashMap<>();

  /** Corrupts {@code errorRate} of the rows. An error type's unused quota passes to the next. */
  RandomErrors(RandomSchema schema, double errorRate, SplittableRandom schemaRandom) {
    this.schema = schema;
    rowCount = schema.rowEntity.instanceCount;
    double[] weights = schemaRandom.doubles(ERROR_TYPES.size()).map(u -> 0.02 + u * u).toArray();
    if (schema.placeholderColumn == null) {
      weights[ERROR_TYPES.indexOf(ErrorType.PLACEHOLDER)] = 0;
    }
    Arrays.parallelPrefix(weights, Double::sum);
    int noisyFeedCount = schemaRandom.nextInt(1, 2 + schema.feedCount / 10);
    noisyFeedBias = drawOptional(schemaRandom, 0.75, 0.3, 0.95);
    determinantBias = schemaRandom.nextDouble(0.05, 0.5);
    determinants = schema.rules.getDeterminantColumns();
    dependents = schema.rules.getDependentColumns();
    noisyRows =
        IntStream.range(0, rowCount)
            .filter(row -> schema.feed.getCode(row) < noisyFeedCount)
            .toArray();
    random = schemaRandom.split();
    double rowsPerWeight = errorRate * rowCount / weights[weights.length - 1];
    for (int index = 0; index < weights.length; index++) {
      injectErrors(ERROR_TYPES.get(index), Math.round(rowsPerWeight * weights[index]));
    }
  }

  /** Returns the wrong values of {@code row} by column index; the empty string is NULL. */
  Map<Integer, String> getWrongCells(int row) {
    return wrongCellsByRow.getOrDefault(row, Map.of());
  }

  private void injectErrors(ErrorType type, long dirtyRowLimit) {
    long maxAttempts = MAX_ATTEMPTS_PER_ROW * rowCount;
    for (long attempt = 0;
        wrongCellsByRow.size() < dirtyRowLimit && attempt < maxAttempts;
        attempt++) {
      injectError(type, dirtyRowLimit);
    }
  }

  private void injectError(ErrorType type, long dirtyRowLimit) {
    int row =
        noisyRows.length > 0 && random.nextDouble() < noisyFeedBias
            ? noisyRows[random.nextInt(noisyRows.length)]
            : random.nextInt(rowCount);
    int donorRow = random.nextInt(rowCount);
    boolean isDeterminant = random.nextDouble() < determinantBias;
    Column column = drawItem(random, isDeterminant ? determinants : dependents);
    switch (type) {
      case PLACEHOLDER -> injectPlaceholder(row);
      case REPEATED -> injectRepeatedError(row, column, donorRow, dirtyRowLimit);
      case BLOCK -> injectBlock(row, column.entity(), donorRow);
      case NULL -> setCell(row, column, "");
      case SUBSTITUTION -> setCell(row, column, column.getValue(donorRow));
      case TYPO -> setCell(row, column, insertTypo(column.getValue(row)));
    }
  }

  private void injectPlaceholder(int row) {
    Column column = requireNonNull(schema.placeholderColumn);
    if (column.getCode(row) < 0) {
      setCell(row, column, PLACEHOLDER_PHONE);
    }
  }

  /** Corrupts 2 to 32 rows of one instance, so the wrong value can be the majority. */
  private void injectRepeatedError(int firstRow, Column column, int donorRow, long dirtyRowLimit) {
    String value =
        random.nextBoolean() ? column.getValue(donorRow) : insertTypo(column.getValue(firstRow));
    List<Entity> owners =
        schema.entities.stream()
            .filter(entity -> entity.getClosure().anyMatch(column.entity()::equals))
            .toList();
    int[] successors = successorsByEntity.computeIfAbsent(drawItem(random, owners), this::linkRows);
    int repeatCount = random.nextInt(2, random.nextInt(4) == 0 ? 33 : 6);
    int row = firstRow;
    for (int count = 0; count < repeatCount && wrongCellsByRow.size() < dirtyRowLimit; count++) {
      setCell(row, column, value);
      row = successors[row];
    }
  }

  /** Copies another instance's columns, with or without its keys and its ancestors. */
  private void injectBlock(int row, Entity entity, int donorRow) {
    boolean includesKeys = random.nextBoolean();
    entity
        .getClosure()
        .limit(random.nextInt(4) == 0 ? 1 : schema.entities.size())
        .flatMap(member -> member.columns.stream())
        .filter(column -> includesKeys || !entity.keys.contains(List.of(column)))
        .forEach(column -> setCell(row, column, column.getValue(donorRow)));
  }

  /** Returns each row's successor in a circular list of the rows of its instance of entity. */
  private int[] linkRows(Entity entity) {
    int[] successors = new int[rowCount];
    for (List<Integer> rows :
        schema.rowEntity.partitionInstances(entity, new SplittableRandom(0))) {
      for (int i = 0; i < rows.size(); i++) {
        successors[rows.get(i)] = rows.get((i + 1) % rows.size());
      }
    }
    return successors;
  }

  private void setCell(int row, Column column, String value) {
    if (!value.equals(column.getValue(row))) {
      wrongCellsByRow.computeIfAbsent(row, _ -> new HashMap<>()).put(column.index(), value);
    }
  }

  /** Deletes, duplicates or replaces one character of {@code value}. NULL is returned unchanged. */
  private String insertTypo(String value) {
    if (value.isEmpty()) {
      return value;
    }
    int index = random.nextInt(value.length());
    char original = value.charAt(index);
    String replacement =
        switch (random.nextInt(value.length() > 1 ? 0 : 1, 5)) {
          case 0 -> "";
          case 1 -> Character.toString(original).repeat(2);
          default ->
              Character.toString(
                  Character.isDigit(original)
                      ? '0' + random.nextInt(10)
                      : 'a' + random.nextInt(26));
        };
    return value.substring(0, index) + replacement + value.substring(index + 1);
  }
}
