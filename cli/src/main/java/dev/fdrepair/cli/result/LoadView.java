package dev.fdrepair.cli.result;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.load.ColumnChange;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.load.proto.LoadCounts;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadRecord;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The text and the JSON of loads. */
public final class LoadView {
  private LoadView() {}

  /** The fields of a load's counts, which add up to {@code rows} apart from the edits. */
  record CountsJson(
      long rows,
      long inserted,
      long updated,
      long deleted,
      long skipped,
      long rejected,
      long duplicates,
      long editsOverwritten) {
    CountsJson(LoadCounts counts) {
      this(
          counts.getRows(),
          counts.getInserted(),
          counts.getUpdated(),
          counts.getDeleted(),
          counts.getSkipped(),
          counts.getRejected(),
          counts.getDuplicates(),
          counts.getEditsOverwritten());
    }
  }

  record ChangeJson(String file, String column, long cells, long changed, double share) {}

  record ResultJson(
      String table,
      @Nullable Integer load,
      @JsonUnwrapped CountsJson counts,
      boolean dryRun,
      boolean repeated,
      List<ChangeJson> changes,
      long version,
      double seconds) {}

  record RecordJson(
      int load,
      String time,
      @Nullable String loadId,
      List<String> files,
      int fileCount,
      @JsonUnwrapped CountsJson counts,
      long version,
      List<UndoJson> undos) {}

  record UndoJson(int pass, @Nullable String file) {}

  public static Object toJson(LoadResult result, double seconds) {
    return new ResultJson(
        result.table().getName(),
        result.number() == 0 ? null : result.number(),
        new CountsJson(result.counts()),
        result.number() == 0,
        result.isRepeated(),
        result.columnChanges().stream()
            .map(change ->
                new ChangeJson(
                    change.file(),
                    change.column(),
                    change.cellCount(),
                    change.changedCount(),
                    change.getShare()))
            .toList(),
        result.table().getVersion(),
        seconds);
  }

  public static Object toJson(LoadHistory history) {
    return Map.of(
        "loads",
        history.getLoadsList().stream()
            .map(load ->
                new RecordJson(
                    load.getNumber(),
                    Instant.ofEpochMilli(load.getTimeMillis()).toString(),
                    Strings.emptyToNull(load.getLoadId()),
                    load.getFilesList(),
                    load.getFileCount(),
                    new CountsJson(load.getCounts()),
                    load.getTableVersion(),
                    load.getUndosList().stream()
                        .map(undo ->
                            new UndoJson(undo.getPass(), Strings.emptyToNull(undo.getFile())))
                        .toList()))
            .toList());
  }

  public static String formatResult(LoadResult result, double seconds) {
    LoadCounts counts = result.counts();
    String table = TerminalText.escapeControls(result.table().getName());
    if (result.isRepeated()) {
      return "Nothing was loaded: load %d of %s has this --load-id."
          .formatted(result.number(), table);
    }
    String rows =
        TerminalText.formatCount(
            counts.getInserted() + counts.getUpdated() + counts.getDeleted(), "row");
    String edits =
        counts.getEditsOverwritten() == 0
            ? ""
            : " It overwrites "
                + TerminalText.formatCount(counts.getEditsOverwritten(), "edited cell")
                + ".";
    if (result.number() > 0) {
      return "Loaded %s into %s in %s. Load %d: %s.%s"
          .formatted(
              rows,
              table,
              TerminalText.formatSeconds(seconds),
              result.number(),
              formatCounts(counts),
              edits);
    }
    var changes = new TextTable("FILE", "COLUMN", "CELLS", "CHANGED", "SHARE");
    for (ColumnChange change : result.columnChanges()) {
      changes.addRow(
          change.file(),
          change.column(),
          change.cellCount(),
          change.changedCount(),
          TerminalText.formatShare(change.getShare()));
    }
    return "Dry run: %s is unchanged. The load has %s: %s.%s\n\n%s"
        .formatted(
            table,
            TerminalText.formatCount(counts.getRows(), "row"),
            formatCounts(counts),
            edits,
            result.columnChanges().isEmpty() ? "" : changes);
  }

  public static String formatHistory(LoadHistory history) {
    var text =
        new TextTable(
            "LOAD",
            "TIME",
            "INSERTED",
            "UPDATED",
            "DELETED",
            "SKIPPED",
            "REJECTED",
            "ID",
            "FILES",
            "UNDONE BY");
    for (LoadRecord load : history.getLoadsList()) {
      LoadCounts counts = load.getCounts();
      text.addRow(
          (long) load.getNumber(),
          TerminalText.formatTime(load.getTimeMillis()),
          counts.getInserted(),
          counts.getUpdated(),
          counts.getDeleted(),
          counts.getSkipped(),
          counts.getRejected(),
          load.getLoadId(),
          load.getFilesCount() == 1
              ? load.getFiles(0)
              : TerminalText.formatCount(load.getFileCount(), "file"),
          load.getUndosList().stream()
              .map(undo ->
                  "pass " + undo.getPass() + (undo.getFile().isEmpty() ? "" : " (one file)"))
              .collect(joining(", ")));
    }
    return history.getLoadsCount() == 0 ? "No loads." : text.toString();
  }

  private static String formatCounts(LoadCounts counts) {
    return ImmutableMap.of(
            "inserted", counts.getInserted(),
            "updated", counts.getUpdated(),
            "deleted", counts.getDeleted(),
            "skipped", counts.getSkipped(),
            "rejected", counts.getRejected(),
            "superseded by another input row", counts.getDuplicates())
        .entrySet()
        .stream()
        .filter(count -> count.getValue() > 0 || count.getKey().equals("inserted"))
        .map(count -> TerminalText.formatCount(count.getValue()) + " " + count.getKey())
        .collect(joining(", "));
  }
}
