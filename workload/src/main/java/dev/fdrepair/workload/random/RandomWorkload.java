package dev.fdrepair.workload.random;

import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.WorkloadParameters;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A denormalized table whose schema, rules and error mix are all drawn from the seed. The schema
 * and the rules do not depend on the row count. Construction takes time and memory in proportion to
 * the row count. Immutable afterwards.
 *
 * <p>The parameter {@code error-rate} is the share of dirty rows; by default the seed draws it from
 * [0.003, 0.03). A placeholder is an error whose clean value is NULL.
 */
public final class RandomWorkload implements Workload {
  private static final int MAX_ROW_COUNT = 100_000_000;

  private final int rowCount;
  private final RandomSchema schema;
  private final RandomErrors errors;

  public RandomWorkload(WorkloadParameters parameters) {
    SplittableRandom random = new SplittableRandom(parameters.getSeed()).split();
    rowCount = (int) parameters.getRowCount(MAX_ROW_COUNT);
    schema = new RandomSchema(random, rowCount);
    double errorRate =
        parameters.getFraction("error-rate", Draws.drawLogUniform(random, 0.003, 0.03));
    errors = new RandomErrors(schema, errorRate, random);
  }

  @Override
  public Schema getSchema() {
    return Schema.of(schema.columns.stream().map(Column::name).toList(), List.of("id"), List.of());
  }

  @Override
  public String getRulesText() {
    return schema.rules.formatRules();
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public void generateCleanRow(long id, RowBuffer row) {
    writeRow(Math.toIntExact(id), Map.of(), row);
  }

  @Override
  public void generateDirtyRow(long id, RowBuffer row) {
    writeRow(Math.toIntExact(id), errors.getWrongCells(Math.toIntExact(id)), row);
  }

  private void writeRow(int id, Map<Integer, String> wrongCells, RowBuffer row) {
    row.clear();
    for (Column column : schema.columns) {
      String wrongValue = wrongCells.get(column.index());
      if (wrongValue == null) {
        column.writeCell(id, row);
      } else {
        row.appendAscii(wrongValue).endCell();
      }
    }
  }
}
