package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.FeedSettings;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import java.util.List;
import java.util.Optional;

/**
 * The target and the options of a bulk load. Column names match ignoring letter case.
 *
 * @param keyColumns the primary key of a new table; for an existing table, its key or empty
 * @param partitionColumns the key columns that select the shard, or empty for the whole key
 * @param ifNewerColumn a row replaces a stored row only if this timestamp or number is greater
 * @param settings what the other {@code with} methods set
 */
public record LoadRequest(
    String table,
    List<String> keyColumns,
    List<String> partitionColumns,
    OnDuplicate onDuplicate,
    Optional<String> ifNewerColumn,
    FeedSettings settings) {
  private static final int MAX_LOAD_ID_LENGTH = 256;

  public LoadRequest {
    if (onDuplicate == OnDuplicate.NEWEST && ifNewerColumn.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "--on-duplicate newest needs --if-newer COLUMN to compare the rows");
    }
  }

  /** Creates a request with the default settings. */
  public LoadRequest(
      String table,
      List<String> keyColumns,
      List<String> partitionColumns,
      OnDuplicate onDuplicate,
      Optional<String> ifNewerColumn) {
    this(
        table,
        keyColumns,
        partitionColumns,
        onDuplicate,
        ifNewerColumn,
        FeedSettings.getDefaultInstance());
  }

  /** Returns a plain upsert that refuses duplicate keys. */
  public static LoadRequest of(
      String table, List<String> keyColumns, List<String> partitionColumns) {
    return new LoadRequest(
        table, keyColumns, partitionColumns, OnDuplicate.ERROR, Optional.empty());
  }

  /**
   * Returns this request with {@code ifNewerColumn}, which also selects among rows with one key.
   */
  public LoadRequest withIfNewerColumn(String column) {
    return new LoadRequest(
        table, keyColumns, partitionColumns, OnDuplicate.NEWEST, Optional.of(column), settings);
  }

  /** Returns this request with another choice among the rows with one key. */
  public LoadRequest withOnDuplicate(OnDuplicate policy) {
    return new LoadRequest(table, keyColumns, partitionColumns, policy, ifNewerColumn, settings);
  }

  /**
   * Makes the rows that have {@code value} in {@code column} delete their key. The table need not
   * have the column. Several conditions are alternatives.
   */
  public LoadRequest withDeleteCondition(String column, String value) {
    return withSettings(
        settings.toBuilder()
            .addDeleteConditions(
                FeedSettings.DeleteCondition.newBuilder().setColumn(column).setValue(value)));
  }

  /** Makes a cell with {@code text} keep the stored value. It is NULL in an inserted row. */
  public LoadRequest withUnchangedValue(String text) {
    return withSettings(settings.toBuilder().addUnchangedValues(text));
  }

  /** Stores a change feed's placeholder as text. By default, its row is a bad row. */
  public LoadRequest withStoredPlaceholders() {
    return withSettings(settings.toBuilder().setStoresPlaceholders(true));
  }

  /** Skips {@code columns} in the files that have them. */
  public LoadRequest withIgnoredColumns(List<String> columns) {
    return withSettings(settings.toBuilder().addAllIgnoredColumns(columns));
  }

  /**
   * Appends the input's columns that the table lacks, with the commit. That needs the admin role.
   */
  public LoadRequest withAddedColumns() {
    return withSettings(settings.toBuilder().setAddsColumns(true));
  }

  /** Skips the rows whose key the table lacks. */
  public LoadRequest withUpdateOnly() {
    return withSettings(settings.toBuilder().setUpdateOnly(true));
  }

  /** Inserts rows even if they are near duplicates of stored rows. */
  public LoadRequest withNearDuplicatesAllowed() {
    return withSettings(settings.toBuilder().setAllowsNearDuplicates(true));
  }

  /** Checks the input and counts its effect, but leaves the table unchanged. */
  public LoadRequest withDryRun() {
    return withSettings(settings.toBuilder().setDryRun(true));
  }

  /**
   * Refuses the load if more than {@code share} of a file's cells in one column replace another
   * value. The if-newer column is exempt.
   */
  public LoadRequest withMaxChangeShare(double share) {
    if (!(share >= 0 && share <= 1)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected a --max-change-share from 0 to 1, but got " + share);
    }
    return withSettings(settings.toBuilder().setMaxChangeShare(share));
  }

  /**
   * Makes the load do nothing if the table's {@linkplain
   * dev.fdrepair.client.admin.AdminClient#getLoadHistory history} has a load with {@code loadId}.
   */
  public LoadRequest withLoadId(String loadId) {
    if (loadId.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "the --load-id is empty");
    }
    checkLoadId(loadId);
    return withSettings(settings.toBuilder().setLoadId(loadId));
  }

  /** Throws LIMIT_EXCEEDED if {@code loadId} is too long for the load history. */
  public static void checkLoadId(String loadId) {
    RowLimits.checkLimit("the length of the --load-id", loadId.length(), MAX_LOAD_ID_LENGTH);
  }

  private LoadRequest withSettings(FeedSettings.Builder newSettings) {
    return new LoadRequest(
        table, keyColumns, partitionColumns, onDuplicate, ifNewerColumn, newSettings.build());
  }

  /** Returns the schema of the table that this request creates from {@code sourceColumnNames}. */
  public Schema createSchema(List<String> sourceColumnNames) {
    if (keyColumns.isEmpty() || settings.getUpdateOnly()) {
      throw new FdRepairException(
          ErrorCode.TABLE_NOT_FOUND,
          "the table \"%s\" does not exist%s"
              .formatted(table, settings.getUpdateOnly() ? "" : "; pass --key to create it"));
    }
    List<String> columnNames = new LoadPlanner(this).selectColumns(sourceColumnNames, keyColumns);
    List<Integer> key = ColumnNames.resolveColumns(columnNames, keyColumns, "--key");
    return new Schema(
        columnNames,
        key,
        partitionColumns.isEmpty()
            ? key
            : ColumnNames.resolveColumns(columnNames, partitionColumns, "--partition-by"));
  }
}
