package dev.fdrepair.storage.review;

import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.MarkedCell;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RestoredRowCheck;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.patch.DecisionBlocks;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the patches that reject decisions and delete exceptions. Each method blocks on files. */
public final class ReviewPatches {
  private static final String REJECT_PHRASE = "restored by reject";
  private static final Explanation NO_EXPLANATION = new Explanation("", List.of(), 0, List.of());

  private final TableFiles files;

  private final DecisionSelector decisions;
  private final IntFunction<List<Integer>> determinants;

  /** {@code determinants} maps a column to the columns whose write ends an exception in it. */
  public ReviewPatches(
      TableFiles files, DecisionSelector decisions, IntFunction<List<Integer>> determinants) {

    this.files = files;

    this.decisions = decisions;
    this.determinants = determinants;
  }

  /**
   * Writes the patch that restores the decisions' cells in {@code snapshot}, as an undo would, and
   * marks them. A cell that has its old value, as after an undo, is only marked. A cell whose
   * determinant has changed is skipped, because the decision was about another group.
   *
   * @param isDryRun if true, no cell is restored, because any new value is that of another pass
   */
  public UndoPatch writeRejection(TableSnapshot snapshot, RewriteLog log, boolean isDryRun) {
    var sizeCheck = new RestoredRowCheck(files);
    int[] entryIndexes = findEntries(log);
    if (log.hasLegacyFormat()) {
      // A reject gives a dry run's patch the current format, so no later one would check the rest.
      (isDryRun ? IntStream.range(0, log.getEntryCount()) : IntStream.of(entryIndexes))
          .forEach(index -> checkLegacyHistory(snapshot, log, index));
    }
    long restoredCount = 0;
    long skippedCount = 0;
    try (var writer = new PatchWriter(files)) {
      for (int index : entryIndexes) {
        CellRewrite rewrite = log.getEntry(index).rewrite();
        MergedRow row = snapshot.findRowWithHistory(rewrite.key());
        if (row == null || hasChangedDeterminant(row, rewrite, log, isDryRun, new BitSet())) {
          skippedCount++;
        } else if (!isDryRun && isRestorable(row, rewrite, log)) {
          sizeCheck.recordRestoration(row, rewrite);
          writer.addRewrite(createRestoration(rewrite));
          restoredCount++;
        } else if (Objects.equals(row.getValue(rewrite.column()), rewrite.oldValue())) {
          writer.addRewrite(createMarking(rewrite));
        } else {
          skippedCount++;
        }
      }
      sizeCheck.finishRow();
      return new UndoPatch(writer.finish(), restoredCount, skippedCount);
    }
  }

  /**
   * Writes a copy of a dry run's patch that marks the decisions' cells instead of rewriting them.
   * Returns its file name, or nothing if this shard has none of these cells.
   */
  public Optional<String> writeDryRunReplacement(RewriteLog log) {
    if (findEntries(log).length == 0) {
      return Optional.empty();
    }
    try (var writer = new PatchWriter(files)) {
      IntStream.range(0, log.getEntryCount())
          .mapToObj(index -> log.getEntry(index).rewrite())
          .forEach(rewrite ->
              writer.addRewrite(
                  decisions.containsRewrite(rewrite) ? createMarking(rewrite) : rewrite));
      DecisionBlocks blocks = log.getDecisionBlocks();
      IntStream.range(0, blocks.getBlockCount())
          .mapToObj(blocks::readBlock)
          .forEach(writer::addDecisionBlock);
      return Optional.of(writer.finish());
    }
  }

  /** Writes the patch that removes the decisions' marks from {@code snapshot}. */
  public UndoPatch writeExceptionDeletion(TableSnapshot snapshot) {
    try (var writer = new PatchWriter(files)) {
      MarkedCell.findCells(snapshot.getBatches())
          .filter(cell -> decisions.ids().contains(cell.exceptionId()))
          .forEach(cell ->
              writer.addRewrite(
                  new CellRewrite(
                      cell.getKey(files.getSchema()),
                      cell.column(),
                      cell.getValue(),
                      cell.getValue(),
                      cell.exceptionId(),
                      0,
                      RewriteReason.VOTE,
                      NO_EXPLANATION)));
      return new UndoPatch(writer.finish(), 0, 0);
    }
  }

  private int[] findEntries(RewriteLog log) {
    return IntStream.range(0, log.getEntryCount())
        .filter(
            index -> decisions.containsDecision(log.getDecisionId(index), log.getConfidence(index)))
        .toArray();
  }

  /**
   * The release that wrote a legacy log recorded no positions of single changes. Its histories
   * suffice only if the row is as the pass left it, or the cells that matter have no later write or
   * change to order.
   */
  private void checkLegacyHistory(TableSnapshot snapshot, RewriteLog log, int entryIndex) {
    CellRewrite rewrite = log.getEntry(entryIndex).rewrite();
    MergedRow row = snapshot.findRowWithHistory(rewrite.key());
    if (row == null || row.getHistory().getWritePosition() <= log.getMarkerPosition()) {
      return;
    }
    if (row.isWrittenAfter(rewrite.column(), log.getMarkerPosition())
        || determinants.apply(rewrite.column()).stream().anyMatch(row.getHistory()::hasChanges)) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "the row with the key %s has changed since the pass, and the earlier release that ran the pass recorded too little history for a reject; use `undo` if the pass has committed, then repair again and reject the new pass's decision"
              .formatted(
                  Abbreviations.abbreviateText(
                      rewrite.key().toString(), Abbreviations.MAX_LABEL_LENGTH)));
    }
  }

  private boolean hasChangedDeterminant(
      MergedRow row, CellRewrite rewrite, RewriteLog log, boolean isDryRun, BitSet visitedColumns) {
    visitedColumns.set(rewrite.column());
    for (int column : determinants.apply(rewrite.column())) {
      Optional<CellRewrite> correction = findRewrite(log, rewrite.key(), column);
      boolean isChanged =
          correction.isPresent()
              ? isChangedSinceRewrite(row, correction.get(), log, isDryRun, visitedColumns)
              : isChangedSinceMarker(row, column, log.getMarkerPosition());
      if (isChanged) {
        return true;
      }
    }
    return false;
  }

  private static boolean isChangedSinceMarker(MergedRow row, int column, long markerPosition) {
    return row.getHistory().isChangedAfter(column, markerPosition)
        || row.getHistory().differsByRepeatedLoad(column, row.getValue(column), markerPosition);
  }

  /**
   * A pass that has corrected a determinant itself has judged the row with both its values, and
   * with no other. A determinant that the same reject restores has not changed.
   */
  private boolean isChangedSinceRewrite(
      MergedRow row, CellRewrite rewrite, RewriteLog log, boolean isDryRun, BitSet visitedColumns) {
    int column = rewrite.column();
    Value value = row.getValue(column);
    if (!Objects.equals(value, rewrite.oldValue()) && !Objects.equals(value, rewrite.newValue())) {
      return true;
    }
    return row.getHistory().isChangedAfter(column, log.getMarkerPosition())
        && (isDryRun || !restoresCell(row, rewrite, log, visitedColumns));
  }

  private static Optional<CellRewrite> findRewrite(RewriteLog log, List<Value> key, int column) {
    return log.findEntries(key).stream()
        .map(LogEntry::rewrite)
        .filter(rewrite -> rewrite.column() == column)
        .findFirst();
  }

  /** {@code visitedColumns} ends the recursion under cyclic rules. */
  private boolean restoresCell(
      MergedRow row, CellRewrite rewrite, RewriteLog log, BitSet visitedColumns) {
    return decisions.containsRewrite(rewrite)
        && isRestorable(row, rewrite, log)
        && (visitedColumns.get(rewrite.column())
            || !hasChangedDeterminant(row, rewrite, log, /* isDryRun= */ false, visitedColumns));
  }

  /** A later write is no obstacle if it wrote the old value, and a pass repeated the rewrite. */
  private static boolean isRestorable(MergedRow row, CellRewrite rewrite, RewriteLog log) {
    return TableSnapshot.isInEffect(row, rewrite)
        && (!TableSnapshot.isReplaced(row, rewrite, log)
            || (row.getHistory().isLastWriteRewritten(rewrite.column())
                && row.getHistory()
                    .isRewriteOf(rewrite.column(), rewrite.oldValue(), log.getMarkerPosition())));
  }

  private CellRewrite createRestoration(CellRewrite rewrite) {
    var explanation =
        new Explanation(REJECT_PHRASE, rewrite.explanation().ruleIndexes(), 1, List.of());
    return createEntry(rewrite, rewrite.newValue(), RewriteReason.UNDO, explanation);
  }

  private CellRewrite createMarking(CellRewrite rewrite) {
    return createEntry(rewrite, rewrite.oldValue(), rewrite.reason(), NO_EXPLANATION);
  }

  private CellRewrite createEntry(
      CellRewrite rejected,
      @Nullable Value currentValue,
      RewriteReason reason,
      Explanation explanation) {
    Value keptValue = rejected.oldValue();
    return new CellRewrite(
        rejected.key(),
        rejected.column(),
        currentValue,
        keptValue,
        rejected.classId(),
        rejected.ruleIndex(),
        reason,
        explanation,
        rejected.decisionId(),
        Float.NaN,
        0,
        new ExemptionMark(rejected.decisionId(), determinants.apply(rejected.column())));
  }
}
