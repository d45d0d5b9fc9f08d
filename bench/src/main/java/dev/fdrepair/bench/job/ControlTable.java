package dev.fdrepair.bench.job;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The table through which a benchmark, which is client 0, and its other clients communicate. Each
 * row holds one variable as JSON. The table exists only during a run.
 */
final class ControlTable {
  static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  static final Variable<RequestPlan> PLAN = new Variable<>("plan", RequestPlan.class);
  static final Variable<String> PERIOD = new Variable<>("period", String.class);

  /** The value of {@link #PERIOD} that stops the requests. */
  static final String END_PERIOD = "end";

  private static final String NAME = "bench_clients";
  private static final String KEY_COLUMN = "variable";
  private static final String VALUE_COLUMN = "json";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final FdRepairClient client;
  private final Table table;

  record Variable<T>(String name, Class<T> type) {}

  record Latencies(Map<String, LatencyWindow.Encoded> windows) {}

  private ControlTable(FdRepairClient client, Table table) {
    this.client = client;
    this.table = table;
  }

  static Variable<Boolean> getJoinedVariable(int clientIndex) {
    return new Variable<>("joined-" + clientIndex, Boolean.class);
  }

  static Variable<Latencies> getLatenciesVariable(int clientIndex) {
    return new Variable<>("latencies-" + clientIndex, Latencies.class);
  }

  static Variable<Long> getLostWritesVariable(int clientIndex) {
    return new Variable<>("lost-writes-" + clientIndex, Long.class);
  }

  /** Creates the table, after dropping one that an interrupted run has left. */
  static ControlTable create(FdRepairClient client) {
    find(client).ifPresent(ControlTable::dropTable);
    Schema schema = Schema.of(List.of(KEY_COLUMN, VALUE_COLUMN), List.of(KEY_COLUMN), List.of());
    return new ControlTable(
        client, client.openTable(client.getAdminClient().createTable(NAME, schema)));
  }

  static Optional<ControlTable> find(FdRepairClient client) {
    return client
        .getAdminClient()
        .findTable(NAME)
        .map(descriptor -> new ControlTable(client, client.openTable(descriptor)));
  }

  <T> void setValue(Variable<T> variable, T value) {
    table.put(Key.of(variable.name()), encodeCells(value));
  }

  /** Sets {@code variable}, or returns false if it already has a value. */
  <T> boolean insertValue(Variable<T> variable, T value) {
    return table.write(Mutation.insert(Key.of(variable.name())).setAll(encodeCells(value)));
  }

  <T> Optional<T> findValue(Variable<T> variable) {
    return table
        .get(Key.of(variable.name()))
        .map(row -> row.getText(VALUE_COLUMN))
        .map(json -> decodeValue(json, variable.type()));
  }

  /** Polls {@code variable} until it has a value, or throws TIMEOUT. */
  <T> T awaitValue(Variable<T> variable) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    long startNanos = scheduler.getNanoTime();
    while (scheduler.getNanoTime() - startNanos < TIMEOUT.toNanos()) {
      Optional<T> value = findValue(variable);
      if (value.isPresent()) {
        return value.get();
      }
      scheduler.sleep(POLL_INTERVAL);
    }
    throw new FdRepairException(
        ErrorCode.TIMEOUT,
        "no `fdrepair bench client` wrote the row %s of the table %s within %d s"
            .formatted(variable.name(), NAME, TIMEOUT.toSeconds()));
  }

  void dropTable() {
    client.getAdminClient().dropTable(NAME);
  }

  private static Map<String, String> encodeCells(Object value) {
    return Map.of(VALUE_COLUMN, JSON.valueToTree(value).toString());
  }

  private static <T> T decodeValue(String json, Class<T> type) {
    try {
      return JSON.readValue(json, type);
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
