package dev.fdrepair.client.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.client.load.proto.FeedSettings;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Converts a source's rows to the cells of a load: it orders them, drops the ignored ones, and
 * interprets placeholders and delete conditions. Not thread-safe.
 */
final class RowMapper {

  private static final Set<String> INSERT_OPERATIONS = Set.of("c", "create", "i", "insert");
  private static final int MAX_CACHED_TEXT_COUNT = 16;

  private final List<String> sourceNames;
  private final int[] cellsBySourceIndex;
  private final Placeholders placeholders;
  private final List<String> unchangedValues;
  private final List<Condition> deleteConditions = new ArrayList<>();
  private final BitSet operationSourceIndexes = new BitSet();
  private final boolean hasActionCell;
  private final int columnCount;
  private final int ifNewerCell;

  /** The key and the if-newer cell, which are all that a deletion has. */
  private final BitSet requiredCells = new BitSet();

  private final int[] offsets;
  private final int[] lengths;

  /** {@code otherTexts} caches some cells that are no spelling of {@code value}. */
  private record Condition(int sourceIndex, String value, Set<String> otherTexts) {
    boolean isNearMatch(String text) {
      if (otherTexts.contains(text)) {
        return false;
      }
      boolean isNearMatch = FlagSpellings.canBeEqual(text, value);
      if (!isNearMatch && otherTexts.size() < MAX_CACHED_TEXT_COUNT) {
        otherTexts.add(text);
      }
      return isNearMatch;
    }
  }

  /** No bad row, because the load would still delete the former key, which has the only copy. */
  static final class LostValueException extends FdRepairException {
    private static final long serialVersionUID = 1;

    LostValueException(String message) {
      super(ErrorCode.INVALID_INPUT, message);
    }
  }

  RowMapper(LoadPlan plan, RowSource source) {
    sourceNames = source.getColumnNames();
    List<String> planNames = plan.getSourceColumnNamesList();
    List<Integer> planIndexes =
        ColumnNames.resolveColumns(planNames, sourceNames, source.describeHeader());
    cellsBySourceIndex = planIndexes.stream().mapToInt(plan::getSourceCells).toArray();
    placeholders = new Placeholders(plan.getSettings());
    unchangedValues = plan.getSettings().getUnchangedValuesList();
    for (FeedSettings.DeleteCondition condition : plan.getSettings().getDeleteConditionsList()) {
      int sourceIndex =
          planIndexes.indexOf(
              ColumnNames.resolveColumn(planNames, condition.getColumn(), "--delete-if"));
      if (sourceIndex >= 0) {
        deleteConditions.add(new Condition(sourceIndex, condition.getValue(), new HashSet<>()));
      }
    }
    BitSet operationIndexes = Placeholders.findOperationColumns(plan);
    for (int index = 0; index < sourceNames.size(); index++) {
      operationSourceIndexes.set(index, operationIndexes.get(planIndexes.get(index)));
    }
    columnCount = plan.getColumnsCount();
    ifNewerCell =
        plan.hasIfNewerColumn() ? plan.getColumnsList().indexOf(plan.getIfNewerColumn()) : -1;
    hasActionCell = RowBlock.hasActionCell(plan);
    RowPartitioner.listRequiredCells(plan).forEach(requiredCells::set);
    offsets = new int[columnCount + (hasActionCell ? 1 : 0)];
    lengths = new int[offsets.length];
    Arrays.fill(lengths, RowSink.KEPT_LENGTH);
  }

  int[] getOffsets() {
    return offsets;
  }

  int[] getLengths() {
    return lengths;
  }

  /** Sets {@link #getOffsets} and {@link #getLengths}, or throws the cause of a bad row. */
  void mapRow(byte[] buffer, int[] sourceOffsets, int[] sourceLengths) {
    boolean isDeleting = hasActionCell && isDeleting(buffer, sourceOffsets, sourceLengths);
    for (int index = 0; index < cellsBySourceIndex.length; index++) {
      int cell = cellsBySourceIndex[index];
      if (cell < 0) {
        continue;
      }
      offsets[cell] = sourceOffsets[index];
      lengths[cell] =
          isDeleting && !requiredCells.get(cell) ? RowSink.NULL_LENGTH : sourceLengths[index];
      String placeholder = placeholders.findName(buffer, offsets[cell], lengths[cell]);
      if (placeholder != null) {
        checkUnchangedValue(placeholder, index);
        if (Placeholders.hidesValue(placeholder, hasActionCell)) {
          checkNoInsert(buffer, sourceOffsets, sourceLengths, index);
        }
        lengths[cell] = RowSink.KEPT_LENGTH;
      }
    }
    if (hasActionCell) {
      lengths[columnCount] = isDeleting ? 0 : RowSink.NULL_LENGTH;
    }
    if (isDeleting && ifNewerCell >= 0 && lengths[ifNewerCell] == RowSink.NULL_LENGTH) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "this deletion has no value in the --if-newer column, so it would be older than every row; order the feed by a column that all events have");
    }
  }

  private void checkUnchangedValue(String placeholder, int sourceIndex) {
    if (!unchangedValues.contains(placeholder)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          ("the cell \"%s\" is a change feed's placeholder for an unchanged value; to keep the stored value, use"
                  + " `fdrepair load --unchanged-value %s`, and to store this text, `--store-placeholders`")
              .formatted(sourceNames.get(sourceIndex), placeholder));
    }
  }

  /**
   * A source sends the change of a key as a deletion and an insert, and still omits unchanged
   * values.
   */
  private void checkNoInsert(
      byte[] buffer, int[] sourceOffsets, int[] sourceLengths, int placeholderIndex) {
    for (int index = operationSourceIndexes.nextSetBit(0);
        index >= 0;
        index = operationSourceIndexes.nextSetBit(index + 1)) {
      String operation =
          sourceLengths[index] > 0
              ? new String(buffer, sourceOffsets[index], sourceLengths[index], UTF_8)
              : "";
      if (INSERT_OPERATIONS.contains(operation.toLowerCase(Locale.ROOT))) {
        throw new LostValueException(
            ("the cell \"%s\" is the placeholder for an unchanged value, but \"%s\" is '%s', so the row is new and has"
                    + " no value to keep; if its key has changed, copy the cell of the former key into this line")
                .formatted(sourceNames.get(placeholderIndex), sourceNames.get(index), operation));
      }
    }
  }

  /** A row that almost matches would otherwise overwrite the row that it is meant to delete. */
  private boolean isDeleting(byte[] buffer, int[] sourceOffsets, int[] sourceLengths) {
    String nearMatch = null;
    for (Condition condition : deleteConditions) {
      int index = condition.sourceIndex();
      if (sourceLengths[index] >= 0) {
        var text = new String(buffer, sourceOffsets[index], sourceLengths[index], UTF_8);
        if (text.equals(condition.value())) {
          return true;
        }
        if (condition.isNearMatch(text)) {
          nearMatch =
              "the cell \"%s\" is '%s', but --delete-if names '%s'; if this row is a deletion too, add that --delete-if"
                  .formatted(sourceNames.get(index), text, condition.value());
        }
      }
    }
    if (nearMatch != null) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, nearMatch);
    }
    return false;
  }
}
