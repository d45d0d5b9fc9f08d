package dev.fdrepair.cli.command;

import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.csv.CsvRecords;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code load} that say what the rows and cells of a feed mean. */
final class FeedOptions {
  @Option(
      names = "--if-newer",
      paramLabel = "COLUMN",
      order = 10,
      description = "Replace a stored row only if this ISO 8601 time, number or LSN is greater.")
  @Nullable String ifNewerColumn;

  @Option(
      names = "--on-duplicate",
      paramLabel = "error|first|last|newest",
      order = 11,
      description =
          "Which of several input rows with one key to keep. Default: newest with --if-newer, last with --delete-if or --unchanged-value, otherwise error.")
  @Nullable OnDuplicate onDuplicate;

  @Option(
      names = "--delete-if",
      paramLabel = "COLUMN=VALUE",
      order = 12,
      description =
          "Matching rows delete their key. The table need not have COLUMN. May be repeated.")
  List<String> deleteConditions = new ArrayList<>();

  @Option(
      names = "--unchanged-value",
      paramLabel = "TEXT",
      order = 13,
      description = "A cell with TEXT keeps the stored value. May be repeated.")
  List<String> unchangedValues = new ArrayList<>();

  @Option(
      names = "--store-placeholders",
      order = 14,
      description = "Store a change feed's placeholder for an unchanged value as text.")
  boolean storesPlaceholders;

  @Option(
      names = "--ignore-columns",
      paramLabel = "COLUMNS",
      order = 15,
      description = "Skip these columns of the files.")
  List<String> ignoredColumns = new ArrayList<>();

  @Option(
      names = "--add-columns",
      order = 16,
      description = "Add the columns that the table lacks. They are NULL in its other rows.")
  boolean addsColumns;

  @Option(
      names = "--update-only",
      order = 17,
      description = "Skip the rows whose key the table lacks.")
  boolean isUpdateOnly;

  @Option(
      names = "--allow-near-duplicates",
      order = 18,
      description =
          "Insert rows even if they look like stored rows whose keys are written differently.")
  boolean allowsNearDuplicates;

  @Option(
      names = "--max-change-share",
      paramLabel = "F",
      order = 19,
      description =
          "Refuse a file that changes more than this share, from 0 to 1, of its cells in one column.")
  @Nullable Double maxChangeShare;

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      order = 20,
      description =
          "Do nothing if a load with this id has committed, so that a scheduler can retry.")
  @Nullable String loadId;

  @Option(
      names = "--dry-run",
      order = 21,
      description =
          "Check the files and show the changed cells by file and column, but change nothing.")
  boolean isDryRun;

  LoadRequest applyOptions(LoadRequest plainRequest) {
    LoadRequest request = plainRequest;
    if (!deleteConditions.isEmpty() || !unchangedValues.isEmpty()) {
      request = request.withOnDuplicate(OnDuplicate.LAST);
    }
    request = ifNewerColumn == null ? request : request.withIfNewerColumn(ifNewerColumn);
    request = onDuplicate == null ? request : request.withOnDuplicate(onDuplicate);
    for (String condition : deleteConditions) {
      int separator = condition.indexOf('=');
      if (separator <= 0) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "expected --delete-if COLUMN=VALUE, but got '" + condition + "'");
      }
      request =
          request.withDeleteCondition(
              condition.substring(0, separator), condition.substring(separator + 1));
    }
    for (String text : unchangedValues) {
      request = request.withUnchangedValue(text);
    }
    for (String names : ignoredColumns) {
      request = request.withIgnoredColumns(CsvRecords.parseColumnNames(names));
    }
    request = storesPlaceholders ? request.withStoredPlaceholders() : request;
    request = addsColumns ? request.withAddedColumns() : request;
    request = isUpdateOnly ? request.withUpdateOnly() : request;
    request = allowsNearDuplicates ? request.withNearDuplicatesAllowed() : request;
    request = maxChangeShare == null ? request : request.withMaxChangeShare(maxChangeShare);
    request = loadId == null ? request : request.withLoadId(loadId);
    return isDryRun ? request.withDryRun() : request;
  }
}
