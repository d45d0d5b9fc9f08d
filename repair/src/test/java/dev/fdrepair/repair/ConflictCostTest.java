package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The work for one conflict does not grow with its group. */
class ConflictCostTest {
  private static final int ROW_COUNT = 50_000;
  private static final int CITY = 2;
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of());
  private static final RowHistory ACCEPTED =
      RowHistory.ofInsert(CellOrigin.LOAD, 1).withCommittedRepair();

  @AutoClose private final Environment environment = Environment.createReal();
  private final AtomicInteger historyReadCount = new AtomicInteger();

  /** Row 0 is the minority. Without an origin, it is an old violation of a new rule. */
  @ParameterizedTest
  @CsvSource({"SALEM, Salem,", "Salem, Boston, EDIT", "Salem, Boston, LOAD"})
  void majorityThatWinsIsNotRead(String majorityValue, String minorityValue, CellOrigin origin) {
    RowHistory minorityHistory =
        origin == null ? ACCEPTED : changeCity(origin, majorityValue, minorityValue);

    List<Rewrite> rewrites =
        runPass(majorityValue, minorityValue, row -> row == 0 ? minorityHistory : ACCEPTED);

    assertThat(Iterables.getOnlyElement(rewrites).newValue()).isEqualTo(Value.of(majorityValue));
    assertThat(historyReadCount).hasValueLessThan(ROW_COUNT / 10);
  }

  @Test
  void majorityWhoseSampleIsALossyCopyIsReadAndLoses() {
    RowHistory reloaded = changeCity(CellOrigin.LOAD, "Salem", "SALEM");

    List<Rewrite> rewrites = runPass("SALEM", "Salem", row -> row == 0 ? ACCEPTED : reloaded);

    assertThat(rewrites)
        .hasSize(ROW_COUNT - 1)
        .allMatch(rewrite -> Value.of("Salem").equals(rewrite.newValue()));
  }

  private static RowHistory changeCity(CellOrigin origin, String oldValue, String newValue) {
    return ACCEPTED.withChange(
        CITY, new CellChange(origin, 9000, Value.of(oldValue), Value.of(newValue)));
  }

  private List<Rewrite> runPass(
      String majorityValue, String minorityValue, IntFunction<RowHistory> histories) {
    List<Value[]> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row ->
                new Value[] {
                  Value.of("" + row),
                  Value.of("01907"),
                  Value.of(row == 0 ? minorityValue : majorityValue)
                })
            .toList();
    RowBatch batch = HeapRowBatch.of(SCHEMA.getColumnCount(), rows).withHistories(histories);
    return new InMemoryCluster(environment.scheduler(), 1)
        .runJob(exchange ->
            RepairPass.runFullPass(
                new WorkerContext(
                    SCHEMA,
                    RulesParser.parseRules("rules", "zip -> city", SCHEMA),
                    List.of(new CountingBatch(batch, historyReadCount)),
                    exchange,
                    environment.scheduler(),
                    1 << 28,
                    ScratchSpace.HEAP,
                    _ -> {}),
                new RepairOptions(RepairPolicy.GUARDED, 1, 1)))
        .getFirst()
        .rewritesByBatch()
        .getFirst();
  }

  /** Counts the reads of single histories. A stored table has an index of their features. */
  private record CountingBatch(RowBatch rows, AtomicInteger readCount) implements RowBatch {
    @Override
    public int getRowCount() {
      return rows.getRowCount();
    }

    @Override
    public BitSet getDeletedRows() {
      return rows.getDeletedRows();
    }

    @Override
    public ColumnVector getColumn(int column) {
      return rows.getColumn(column);
    }

    @Override
    public RowHistory getHistory(int row) {
      readCount.incrementAndGet();
      return rows.getHistory(row);
    }

    @Override
    public BitSet findRowsWithHistory(RowHistory.Feature feature) {
      return rows.findRowsWithHistory(feature);
    }
  }
}
