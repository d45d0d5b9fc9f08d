package dev.fdrepair.workload.hierarchy;

import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.KeyedRandom;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.SyllableNames;
import dev.fdrepair.workload.TextErrors;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.WorkloadParameters;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A chain of 8 to 20 levels, in which each level's key determines its name and the next key. A
 * dirty row has up to six errors: mostly typos, and otherwise NULLs and cells of other rows.
 *
 * <p>Parameter {@code error-rate} is the share of dirty rows, by default 0.02.
 */
public final class HierarchyWorkload implements Workload {
  private static final int MIN_LEVEL_COUNT = 8;
  private static final int MAX_LEVEL_COUNT = 20;
  private static final int MAX_ERRORS_PER_ROW = 6;
  private static final double TYPO_SHARE = 0.7;
  private static final int MIN_ENTITY_COUNT = 20;
  private static final int KEY_DIGIT_COUNT = 8;
  private static final long KEY_RANGE = 100_000_000;
  private static final int NAME_RANGE = 10_000_000;

  private static final int PARENT_SALT = 0;
  private static final int NAME_SALT = 1;
  private static final int ERROR_SALT = 2;

  private final long rowCount;
  private final double errorRate;
  private final KeyedRandom random;
  private final int[] entityCounts;
  private final Schema schema;
  private final String rulesText;

  public HierarchyWorkload(WorkloadParameters parameters) {
    rowCount = parameters.getRowCount(KEY_RANGE);
    errorRate = parameters.getFraction("error-rate", 0.02);
    random = new KeyedRandom(parameters.getSeed());
    var shape = new SplittableRandom(parameters.getSeed());
    entityCounts = new int[shape.nextInt(MIN_LEVEL_COUNT, MAX_LEVEL_COUNT + 1)];
    List<String> columnNames = new ArrayList<>(List.of("id"));
    var rules = new StringBuilder();
    double entityCount = rowCount / shape.nextDouble(3, 8);
    for (int level = 0; level < entityCounts.length; level++) {
      entityCounts[level] = Math.max(MIN_ENTITY_COUNT, (int) entityCount);
      entityCount /= shape.nextDouble(1.1, 1.8);
      columnNames.addAll(List.of("key" + level, "name" + level));
      rules.append("key%d -> name%d".formatted(level, level));
      rules.append(level + 1 < entityCounts.length ? ", key" + (level + 1) : "").append('\n');
    }
    schema = Schema.of(columnNames, List.of("id"), List.of());
    rulesText = rules.toString();
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public String getRulesText() {
    return rulesText;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public void generateCleanRow(long id, RowBuffer row) {
    row.clear();
    row.appendDecimal(id, 1).endCell();
    long entity = id;
    for (int level = 0; level < entityCounts.length; level++) {
      entity = random.drawInt(PARENT_SALT, entity * MAX_LEVEL_COUNT + level, entityCounts[level]);
      row.append((char) ('A' + level))
          .appendDecimal(random.permuteIndex(entity, KEY_RANGE), KEY_DIGIT_COUNT)
          .endCell();
      int name = random.drawInt(NAME_SALT, entity * MAX_LEVEL_COUNT + level, NAME_RANGE);
      SyllableNames.appendName(row, name).endCell();
    }
  }

  @Override
  public void generateDirtyRow(long id, RowBuffer row) {
    var errors = new SplittableRandom(random.drawLong(ERROR_SALT, id));
    if (errors.nextDouble() >= errorRate) {
      generateCleanRow(id, row);
      return;
    }
    generateCleanRow(errors.nextLong(rowCount), row);
    String[] otherCells = row.toStrings();
    generateCleanRow(id, row);
    String[] cleanCells = row.toStrings();
    String[] cells = cleanCells.clone();
    for (int count = errors.nextInt(1, MAX_ERRORS_PER_ROW + 1); count > 0; count--) {
      int column = errors.nextInt(1, cells.length);
      cells[column] =
          errors.nextDouble() < TYPO_SHARE
              ? TextErrors.addTypo(cleanCells[column], errors)
              : errors.nextBoolean() ? "" : otherCells[column];
    }
    row.setCells(cells);
  }
}
