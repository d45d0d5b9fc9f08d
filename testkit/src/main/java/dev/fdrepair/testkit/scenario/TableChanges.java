package dev.fdrepair.testkit.scenario;

import static com.google.common.base.Preconditions.checkState;
import static dev.fdrepair.testkit.scenario.TableModel.KEY_COLUMN;
import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Makes random changes of tables, one at a time, and keeps the model of their content. */
final class TableChanges {
  private static final int KEY_COUNT = 40;
  private static final int MAX_TABLE_COUNT = 3;
  private static final List<String> INITIAL_COLUMNS = List.of(KEY_COLUMN, "zip", "city");

  private final FdRepairClient client;
  private final AdminClient admin;
  private final RandomGenerator random;
  private final SortedMap<String, TableModel> modelsByName = new TreeMap<>();
  private final Set<String> purgedKeys = new TreeSet<>();
  private int nextNumber;

  enum Kind {
    CREATE,
    LOAD,
    WRITE,
    ADD_COLUMN,
    FAIL_TO_ADD_COLUMN,
    CREATE_INDEX,
    REPAIR,
    PURGE,
    DROP
  }

  TableChanges(FdRepairClient client, RandomGenerator random) {
    this.client = client;
    this.admin = client.getAdminClient();
    this.random = random;
  }

  SortedMap<String, TableModel> getModels() {
    return modelsByName;
  }

  /** Whether {@code key} has been purged from the table. It is never written again. */
  boolean isPurged(long tableId, String key) {
    return purgedKeys.contains(tableId + "/" + key);
  }

  String createName(String prefix) {
    return prefix + nextNumber++;
  }

  /** Returns the kind of the change that was made. */
  Kind changeTable() {
    if (modelsByName.isEmpty()) {
      createTable();
      return Kind.CREATE;
    }
    Kind kind = chooseElement(List.of(Kind.values()));
    String name = chooseElement(List.copyOf(modelsByName.keySet()));
    TableModel model = requireNonNull(modelsByName.get(name));
    String column = chooseElement(model.columns().subList(2, model.columns().size()));
    switch (kind) {
      case CREATE -> {
        if (modelsByName.size() >= MAX_TABLE_COUNT) {
          return changeTable();
        }
        createTable();
      }
      case LOAD -> loadColumn(name, model, column);
      case WRITE -> writeColumn(name, model, column);
      case ADD_COLUMN -> {
        String addedColumn = createName("column");
        model.columns().add(addedColumn);
        if (random.nextBoolean()) {
          loadColumn(name, model, addedColumn);
        } else {
          admin.addColumns(name, List.of(addedColumn));
          writeColumn(name, model, addedColumn);
        }
      }
      case FAIL_TO_ADD_COLUMN -> loadDuplicateKey(name);
      case CREATE_INDEX -> admin.createIndex(name, column, createName("index"));
      case REPAIR -> {
        // No row has a zip, so the pass leaves a snapshot and changes no cell.
        admin.setRules(name, "zip -> " + column);
        Pass pass = client.getPassClient().repairTable(name, PassOptions.getDefaultInstance());
        checkState(pass.getState() == Pass.State.COMMITTED, pass.getAbortReason());
      }
      case PURGE -> {
        if (model.rowsByKey().isEmpty()) {
          return changeTable();
        }
        String key = chooseElement(List.copyOf(model.rowsByKey().keySet()));
        admin.purgeRow(name, Key.of(key).values());
        model.rowsByKey().remove(key);
        purgedKeys.add(model.tableId() + "/" + key);
      }
      case DROP -> {
        admin.dropTable(name);
        modelsByName.remove(name);
      }
    }
    return kind;
  }

  private void createTable() {
    String name = createName("table");
    admin.createTable(name, Schema.of(INITIAL_COLUMNS, List.of(KEY_COLUMN), List.of()));
    var model =
        new TableModel(
            admin.getTable(name).getTableId(), new ArrayList<>(INITIAL_COLUMNS), new TreeMap<>());
    modelsByName.put(name, model);
    loadColumn(name, model, INITIAL_COLUMNS.getLast());
  }

  private void loadColumn(String name, TableModel model, String column) {
    loadRows(name, column, chooseCells(model, column));
  }

  private void writeColumn(String name, TableModel model, String column) {
    Table table = client.openTable(name);
    chooseCells(model, column)
        .forEach(row -> table.put(Key.of(row.getFirst()), Map.of(column, row.getLast())));
  }

  private void loadDuplicateKey(String name) {
    List<String> row = List.of("duplicate", "value");
    try {
      loadRows(name, createName("column"), List.of(row, row));
      throw new AssertionError("a load with a duplicate key has committed");
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.DUPLICATE_KEY) {
        throw failure;
      }
    }
  }

  private void loadRows(String name, String column, List<List<String>> rows) {
    LoadRequest request =
        LoadRequest.of(name, List.of(), List.of()).withAddedColumns().withNearDuplicatesAllowed();
    var _ =
        client
            .getLoader()
            .loadRows(request, new ListRowSource(List.of(KEY_COLUMN, column), rows), _ -> {});
  }

  /** Returns keys with new values of {@code column}, which it has put into {@code model}. */
  private List<List<String>> chooseCells(TableModel model, String column) {
    List<List<String>> rows = new ArrayList<>();
    for (int number = 0; number < KEY_COUNT; number++) {
      String key = "key" + number;
      if (random.nextBoolean() && !isPurged(model.tableId(), key)) {
        String value = createName(column + "-");
        rows.add(List.of(key, value));
        model.putCell(key, column, value);
      }
    }
    return rows;
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
