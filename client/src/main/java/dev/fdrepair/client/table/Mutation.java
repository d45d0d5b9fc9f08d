package dev.fdrepair.client.table;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.RowMutation.Kind;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.UnicodeText;
import dev.fdrepair.core.Value;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A change to one row, built by chained calls:
 *
 * <pre>{@code
 * Mutation.update(Key.of("17")).set("city", "Boston").onlyIf(Filter.equalTo("zip", "02134"))
 * }</pre>
 *
 * <p>Only the named cells are written. The other cells of a new row are NULL. Not thread-safe.
 */
public final class Mutation {
  private final Kind kind;
  private final Key key;
  private final Map<String, @Nullable Value> cells = new LinkedHashMap<>();
  private @Nullable Filter condition;
  private boolean skippable;

  private Mutation(Kind kind, Key key) {
    this.kind = kind;
    this.key = key;
  }

  /** Writes cells, and creates the row if it does not exist. */
  public static Mutation put(Key key) {
    return new Mutation(Kind.PUT, key);
  }

  /** Creates the row, on the condition that it does not exist. */
  public static Mutation insert(Key key) {
    return new Mutation(Kind.INSERT, key);
  }

  /** Writes cells, on the condition that the row exists. */
  public static Mutation update(Key key) {
    return new Mutation(Kind.UPDATE, key);
  }

  /** Deletes the row, on the condition that it exists. */
  public static Mutation delete(Key key) {
    return new Mutation(Kind.DELETE, key);
  }

  /** Writes {@code text}, or NULL, to a column that is not part of the primary key. */
  @CanIgnoreReturnValue
  public Mutation set(String column, @Nullable String text) {
    return setValue(column, Value.ofNullable(text));
  }

  /** Like {@link #set}, for UTF-8 bytes. */
  @CanIgnoreReturnValue
  public Mutation setValue(String column, @Nullable Value value) {
    cells.put(column, value);
    return this;
  }

  /** Calls {@link #set} for every entry. */
  @CanIgnoreReturnValue
  public Mutation setAll(Map<String, ? extends @Nullable String> textByColumn) {
    textByColumn.forEach(this::set);
    return this;
  }

  /** Adds the condition that the row, if it exists, matches {@code filter}: a compare-and-set. */
  @CanIgnoreReturnValue
  public Mutation onlyIf(Filter filter) {
    condition = condition == null ? filter : condition.and(filter);
    return this;
  }

  /** Lets the other mutations of a write apply even if this one's condition does not hold. */
  @CanIgnoreReturnValue
  public Mutation orSkip() {
    skippable = true;
    return this;
  }

  public Key getKey() {
    return key;
  }

  RowMutation toMessage(Schema schema) {
    // A row that an earlier release stored under an invalid key can be updated and deleted.
    if (kind == Kind.PUT || kind == Kind.INSERT) {
      key.values().forEach(value -> UnicodeText.checkUtf8(value, () -> "the key"));
    }
    cells.forEach((column, value) ->
        UnicodeText.checkUtf8(value, () -> "the cell of column \"" + column + "\""));
    var message =
        RowMutation.newBuilder()
            .setKind(kind)
            .setKey(CellWriter.encodeCells(key.values()))
            .setCells(CellWriter.encodeCells(cells.values()))
            .setSkippable(skippable);
    cells.keySet().forEach(column -> message.addColumns(schema.getColumnIndex(column)));
    if (condition != null) {
      message.setCondition(condition.toMessage(schema));
    }
    return message.build();
  }
}
