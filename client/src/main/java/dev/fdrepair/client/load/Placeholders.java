package dev.fdrepair.client.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.client.load.proto.FeedSettings;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Recognizes the cells with which a change feed says that a value is unchanged. Immutable. */
final class Placeholders {
  private static final String DEBEZIUM = "__debezium_unavailable_value";

  /** What PostgreSQL's logical decoding writes for a large value that an update did not change. */
  private static final String POSTGRESQL = "unchanged-toast-datum";

  private final Map<ByteBuffer, String> namesByText = new HashMap<>();
  private final BitSet lengths = new BitSet();
  private final BitSet firstBytes = new BitSet();

  Placeholders(FeedSettings settings) {
    if (!settings.getStoresPlaceholders()) {
      addPlaceholder(DEBEZIUM);
      addPlaceholder(POSTGRESQL);
    }
    settings.getUnchangedValuesList().forEach(this::addPlaceholder);
  }

  /**
   * Whether {@code name} stands for a value that the source has. An empty text may as well stand
   * for no value, and so may any other that the user chooses, unless the load is a change feed.
   */
  static boolean hidesValue(String name, boolean hasDeleteCondition) {
    return name.equals(DEBEZIUM)
        || name.equals(POSTGRESQL)
        || (hasDeleteCondition && !name.isEmpty());
  }

  /** Returns the indexes of the plan's source columns that tell an insert from an update. */
  static BitSet findOperationColumns(LoadPlan plan) {
    List<String> names = plan.getSourceColumnNamesList();
    var indexes = new BitSet();
    for (FeedSettings.DeleteCondition condition : plan.getSettings().getDeleteConditionsList()) {
      if (condition.getValue().matches("(?i)d|delete")) {
        indexes.set(ColumnNames.resolveColumn(names, condition.getColumn(), "--delete-if"));
      }
    }
    for (int index = 0; index < names.size(); index++) {
      // Both are Debezium's names for the operation, but a stored "op" can be the table's own data.
      String name = names.get(index).toLowerCase(Locale.ROOT);
      if (name.equals("__op") || (name.equals("op") && plan.getSourceCells(index) < 0)) {
        indexes.set(index);
      }
    }
    return indexes;
  }

  /**
   * Returns a notice if a new row has a placeholder, which becomes NULL. Throws INVALID_INPUT if
   * that row can be the new key of one that the load deletes.
   */
  static Optional<String> describeIncompleteInserts(
      LoadPlan plan, Collection<FinishShardResponse> shards) {
    long rowCount = shards.stream().mapToLong(FinishShardResponse::getIncompleteInsertCount).sum();
    if (rowCount == 0 || plan.getSettings().getUnchangedValuesCount() == 0) {
      return Optional.empty();
    }
    if (canChangeKeys(plan, shards)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          ("%d of the inserted rows have an --unchanged-value placeholder but no stored value to keep, and the load can delete rows,"
                  + " so they can be rows whose key has changed; copy the cells of the former keys into those lines, or leave"
                  + " them empty for NULL, or add a column `__op` that is 'u' in updates and 'c' in inserts")
              .formatted(rowCount));
    }
    return Optional.of(
        "%d of the inserted rows get NULL for an --unchanged-value placeholder%s, because they have no stored value to keep"
            .formatted(
                rowCount,
                countsMissingColumns(plan) ? " or for a column that their file lacks" : ""));
  }

  /** The shards of an older cluster cannot tell a placeholder from a column that a file lacks. */
  private static boolean countsMissingColumns(LoadPlan plan) {
    return plan.getHasPartialFiles() && plan.getMissingColumnsCount() == 0;
  }

  /**
   * With an operation column, {@link RowMapper} has refused each insert with a placeholder. A
   * deletion counts as deleted, as skipped or as a duplicate.
   */
  private static boolean canChangeKeys(LoadPlan plan, Collection<FinishShardResponse> shards) {
    FeedSettings settings = plan.getSettings();
    return settings.getDeleteConditionsCount() > 0
        && !settings.getUnchangedValuesList().contains("")
        && findOperationColumns(plan).isEmpty()
        && !countsMissingColumns(plan)
        && shards.stream()
            .anyMatch(shard ->
                shard.getCounts().getRows()
                    > shard.getCounts().getInserted() + shard.getCounts().getUpdated());
  }

  /** Returns the text by which {@code --unchanged-value} names the cell, or null for any other. */
  @Nullable String findName(byte[] buffer, int offset, int length) {
    return length >= 0
            && lengths.get(length)
            && (length == 0 || firstBytes.get(Byte.toUnsignedInt(buffer[offset])))
        ? namesByText.get(ByteBuffer.wrap(buffer, offset, length))
        : null;
  }

  private void addPlaceholder(String name) {
    for (String text : name.equals(DEBEZIUM) ? listDebeziumTexts() : List.of(name)) {
      byte[] bytes = text.getBytes(UTF_8);
      namesByText.put(ByteBuffer.wrap(bytes), name);
      lengths.set(bytes.length);
      if (bytes.length > 0) {
        firstBytes.set(Byte.toUnsignedInt(bytes[0]));
      }
    }
  }

  /** Debezium writes its placeholder in the type of the column: text, bytes, an array or a map. */
  private static List<String> listDebeziumTexts() {
    byte[] bytes = DEBEZIUM.getBytes(UTF_8);
    String quoted = '"' + DEBEZIUM + '"';
    String hex = HexFormat.of().formatHex(bytes);
    return List.of(
        DEBEZIUM,
        quoted,
        Base64.getEncoder().encodeToString(bytes),
        hex,
        "\\x" + hex,
        "[" + quoted + "]",
        "['" + DEBEZIUM + "']",
        "{" + DEBEZIUM + "}",
        "{" + quoted + ":" + quoted + "}",
        "{" + quoted + ": " + quoted + "}",
        Arrays.toString(bytes),
        Arrays.toString(bytes).replace(" ", ""));
  }
}
