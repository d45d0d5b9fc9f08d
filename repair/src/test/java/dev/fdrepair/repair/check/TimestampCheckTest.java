package dev.fdrepair.repair.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.exchange.PeerRequests;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.repair.recency.TimestampCheck;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks a column of timestamps and one number, whose groups exceed the memory budget. */
class TimestampCheckTest {
  private static final int GROUP_COUNT = 50_000;
  private static final int CITY_COLUMN = 2;
  private static final long HEAP_BYTES = 16 << 20;
  private static final String TIMESTAMP = "2026-01-01T00:00:00Z";
  private static final String EPOCH_MILLIS = "1767225600000";
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "zip", "city", "updated"), List.of("id"), List.of());

  @AutoClose private final Scheduler scheduler = Environment.createReal().scheduler();

  @Test
  void numberInItsOwnGroupKeepsItsOrder() {
    assertThat(checkTable(GROUP_COUNT).hasUnknownTime(0, CITY_COLUMN)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, GROUP_COUNT - 1})
  void numberInAGroupWithATimestampHasNoOrder(int numberGroup) {
    assertThat(checkTable(numberGroup).hasUnknownTime(0, CITY_COLUMN)).isTrue();
  }

  /**
   * Worker 0 has a timestamp in each group. Returns the table of worker 1, which has a number in
   * {@code numberGroup}.
   */
  private WorkingTable checkTable(int numberGroup) {
    List<@Nullable Value[]> rows = new ArrayList<>();
    for (int group = 0; group < GROUP_COUNT; group++) {
      rows.add(createRow(group, group, TIMESTAMP));
    }
    rows.add(createRow(GROUP_COUNT, numberGroup, EPOCH_MILLIS));
    return new InMemoryCluster(scheduler, 2)
        .runJob(exchange -> {
          var table =
              new WorkingTable(
                  SCHEMA,
                  RulesParser.parseRules(
                      "rules", "zip -> city\nprefer latest updated for city", SCHEMA),
                  List.of(
                      HeapRowBatch.of(
                          SCHEMA.getColumnCount(),
                          exchange.getWorkerIndex() == 0
                              ? rows.subList(0, GROUP_COUNT)
                              : rows.subList(GROUP_COUNT, rows.size()))));
          try (MemoryAccount memory = new MemoryBudget(HEAP_BYTES).openAccount(MemoryPool.JOBS)) {
            TimestampCheck.checkColumns(
                table, new BudgetedExchange(exchange, memory), ClusterVersion.LATEST);
          }
          return table;
        })
        .getLast();
  }

  private static Value[] createRow(int id, int group, String updateTime) {
    return new Value[] {
      Value.of("r" + id), Value.of("z" + group), Value.of("Oslo"), Value.of(updateTime)
    };
  }

  private record BudgetedExchange(Exchange delegate, MemoryAccount memory) implements Exchange {
    @Override
    public int getWorkerIndex() {
      return delegate.getWorkerIndex();
    }

    @Override
    public int getWorkerCount() {
      return delegate.getWorkerCount();
    }

    @Override
    public byte[][] exchangeAll(byte[][] outgoing) {
      return delegate.exchangeAll(outgoing);
    }

    @Override
    public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
      return delegate.reduceAll(contribution, combiner);
    }

    @Override
    public PeerRequests getRequests() {
      return delegate.getRequests();
    }

    @Override
    public int getRoundCount() {
      return delegate.getRoundCount();
    }

    @Override
    public MemoryAccount getMemory() {
      return memory;
    }
  }
}
