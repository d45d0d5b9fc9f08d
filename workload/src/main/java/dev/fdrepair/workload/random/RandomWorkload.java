package dev.fdrepair.workload.random;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.WorkloadParameters;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * A denormalized table whose schema, rules and error mix are all drawn from the seed. The schema
 * and the rules do not depend on the row count. The first row takes time and memory in proportion
 * to the row count. Thread-safe.
 *
 * <p>The parameter {@code error-rate} is the share of dirty rows; by default the seed draws it from
 * [0.003, 0.03). A placeholder is an error whose clean value is NULL.
 */
public final class RandomWorkload implements Workload {
  private static final int MAX_ROW_COUNT = 100_000_000;
  private static final int SCHEMA_ROW_COUNT = 1_000;

  private final int rowCount;
  private final RandomSchema schema;
  private final Supplier<Rows> rows;

  private record Rows(RandomSchema schema, RandomErrors errors) {}

  public RandomWorkload(WorkloadParameters parameters) {
    long seed = parameters.getSeed();
    rowCount = (int) parameters.getRowCount(MAX_ROW_COUNT);
    schema =
        new RandomSchema(new SplittableRandom(seed).split(), Math.min(rowCount, SCHEMA_ROW_COUNT));
    double errorRate = parameters.getFraction("error-rate", Double.NaN);
    rows = Suppliers.memoize(() -> generateRows(seed, errorRate));
  }

  private Rows generateRows(long seed, double errorRate) {
    SplittableRandom random = new SplittableRandom(seed).split();
    var fullSchema = new RandomSchema(random, rowCount);
    double defaultRate = Draws.drawLogUniform(random, 0.003, 0.03);
    return new Rows(
        fullSchema,
        new RandomErrors(fullSchema, Double.isNaN(errorRate) ? defaultRate : errorRate, random));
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
    writeRow(Math.toIntExact(id), rows.get().errors().getWrongCells(Math.toIntExact(id)), row);
  }

  private void writeRow(int id, Map<Integer, String> wrongCells, RowBuffer row) {
    row.clear();
    for (Column column : rows.get().schema().columns) {
      String wrongValue = wrongCells.get(column.index());
      if (wrongValue == null) {
        column.writeCell(id, row);
      } else {
        row.appendAscii(wrongValue).endCell();
      }
    }
  }
}
