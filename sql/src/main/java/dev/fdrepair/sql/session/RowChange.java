package dev.fdrepair.sql.session;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A conditional change to one row, which either a shard or a transaction evaluates.
 *
 * @param cells the new values of non-key columns
 * @param condition what an existing row must match, or null for any row
 */
public record RowChange(Kind kind, Key key, EncodedCells cells, @Nullable Filter condition) {
  /** Whether the row must exist, and what happens to it. */
  public enum Kind {
    PUT,
    /** Fails the statement if the row exists. Any other kind is skipped if it does not apply. */
    INSERT,
    INSERT_IF_ABSENT,
    UPDATE,
    DELETE
  }

  public RowChange(
      Kind kind,
      Key key,
      Map<Integer, @Nullable Value> valuesByColumn,
      @Nullable Filter condition) {
    this(kind, key, EncodedCells.encodeCells(valuesByColumn), condition);
  }

  Mutation toMutation(Schema schema) {
    Mutation mutation =
        switch (kind) {
          case PUT -> Mutation.put(key);
          case INSERT, INSERT_IF_ABSENT -> Mutation.insert(key);
          case UPDATE -> Mutation.update(key);
          case DELETE -> Mutation.delete(key);
        };
    cells.forEachCell((column, value) -> mutation.setValue(schema.getColumnName(column), value));
    return condition == null ? mutation : mutation.onlyIf(condition);
  }

  /** Whether the change applies to {@code row}, which is null if it does not exist. */
  boolean appliesTo(Columns columns, @Nullable List<@Nullable Value> row) {
    return switch (kind) {
      case PUT -> true;
      case INSERT, INSERT_IF_ABSENT -> row == null;
      case UPDATE, DELETE ->
          row != null && (condition == null || columns.compileFilter(condition).test(row));
    };
  }

  /** Returns {@code row} after {@code changes}, or null if it then does not exist. */
  static @Nullable List<@Nullable Value> applyAll(
      List<RowChange> changes, Schema schema, @Nullable List<@Nullable Value> row) {
    List<@Nullable Value> newRow = row;
    for (RowChange change : changes) {
      newRow = change.applyTo(schema, newRow);
    }
    return newRow;
  }

  /** Returns {@code row} after the change, or null if it then does not exist. */
  public @Nullable List<@Nullable Value> applyTo(
      Schema schema, @Nullable List<@Nullable Value> row) {
    if (kind == Kind.DELETE || (kind == Kind.UPDATE && row == null)) {
      return null;
    }
    List<@Nullable Value> newRow = new ArrayList<>();
    for (int column = 0; column < schema.getColumnCount(); column++) {
      int keyIndex = schema.keyColumns().indexOf(column);
      Value oldValue = row == null ? null : row.get(column);
      newRow.add(keyIndex >= 0 ? key.values().get(keyIndex) : oldValue);
    }
    cells.forEachCell(newRow::set);
    return newRow;
  }

  public int getConditionBytes(Schema schema) {
    return condition == null ? 0 : condition.toMessage(schema).getSerializedSize();
  }

  long getByteCount(Schema schema) {
    return getConditionBytes(schema)
        + cells.values().size()
        + key.values().stream().mapToLong(value -> 1L + value.getLength()).sum();
  }

  public SqlException createDuplicateKeyError() {
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates the primary key: %s already exists",
        key);
  }
}
