package dev.fdrepair.workload.cascade;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.workload.WorkloadParameters;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The rules {@code c1 -> c2 -> ... -> c32}, which {@code c32 -> c1} closes into a cycle. Eight rows
 * share an entity. An error replaces a run of consecutive cells with another entity's: one cell in
 * nine of ten errors, and otherwise up to eight.
 */
public final class ChainWorkload extends CascadeWorkload {
  private static final int CHAIN_LENGTH = 32;
  private static final int ROWS_PER_ENTITY = 8;
  private static final int MAX_RUN_LENGTH = 8;
  private static final double LONG_RUN_SHARE = 0.1;

  private final int ruleCount;

  private ChainWorkload(WorkloadParameters parameters, int ruleCount) {
    super(
        parameters,
        IntStream.rangeClosed(0, CHAIN_LENGTH)
            .mapToObj(column -> column == 0 ? "id" : "c" + column)
            .toList());
    this.ruleCount = ruleCount;
  }

  public static ChainWorkload createChain(WorkloadParameters parameters) {
    return new ChainWorkload(parameters, CHAIN_LENGTH - 1);
  }

  public static ChainWorkload createCycle(WorkloadParameters parameters) {
    return new ChainWorkload(parameters, CHAIN_LENGTH);
  }

  @Override
  public String getRulesText() {
    return IntStream.rangeClosed(1, ruleCount)
        .mapToObj(column -> "c" + column + " -> c" + (column % CHAIN_LENGTH + 1) + "\n")
        .collect(Collectors.joining());
  }

  @Override
  String[] createCleanCells(long id) {
    var cells = new String[CHAIN_LENGTH + 1];
    Arrays.setAll(
        cells,
        column -> column == 0 ? Long.toString(id) : formatCell(id / ROWS_PER_ENTITY, column));
    return cells;
  }

  @Override
  void corruptCells(String[] cells, SplittableRandom random) {
    long otherEntity = random.nextLong(getRowCount()) / ROWS_PER_ENTITY;
    int length = random.nextDouble() < LONG_RUN_SHARE ? random.nextInt(2, MAX_RUN_LENGTH + 1) : 1;
    int firstColumn = random.nextInt(2, CHAIN_LENGTH - length + 2);
    for (int column = firstColumn; column < firstColumn + length; column++) {
      cells[column] = formatCell(otherEntity, column);
    }
  }

  /** Within a column, different entities have different values. */
  private static String formatCell(long entity, int column) {
    return Long.toUnsignedString(
        Hashes.mixBits(Hashes.combineHashes(column, entity)), Character.MAX_RADIX);
  }
}
