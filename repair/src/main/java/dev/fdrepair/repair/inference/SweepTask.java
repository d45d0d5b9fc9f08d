package dev.fdrepair.repair.inference;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.table.CellBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Some rows of a sweep, which one thread advances from one lookup batch to the next. */
final class SweepTask {

  private final InferenceModel model;
  private final Sweep sweep;
  private final SelectedRows rows;
  private final int startIndex;
  private final int endIndex;
  private final List<Group> requests = new ArrayList<>();
  private final PendingRewrites rewrites = new PendingRewrites();
  private final List<GroupKey> contestedGroups = new ArrayList<>();
  private final List<CopiedBlock> blocks = new ArrayList<>();
  private final List<RowSearch> searches = new ArrayList<>();

  /** Takes the {@code rows} with an index in {@code [startIndex, endIndex)}. */
  SweepTask(InferenceModel model, Sweep sweep, SelectedRows rows, int startIndex, int endIndex) {
    this.model = model;
    this.sweep = sweep;
    this.rows = rows;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
  }

  /**
   * Lets each row decide or request summaries from batch {@code batchIndex}. All earlier requests
   * have been answered. After the sweep's last batch every row decides.
   */
  void advanceRows(int batchIndex) {
    requests.clear();
    if (batchIndex == 0) {
      startRows();
    }
    blocks.removeIf(block -> advanceBlock(block, batchIndex));
    searches.removeIf(search -> advanceSearch(search, batchIndex));
  }

  /** Returns the groups whose summaries must be set before the next call. */
  List<Group> getRequests() {
    return requests;
  }

  List<GroupKey> getContestedGroups() {
    return contestedGroups;
  }

  /** Changes the table, so only the pass task calls it, after every row has decided. */
  void applyRewrites() {
    rewrites.applyTo(model.table());
  }

  private void startRows() {
    var batch = new CellBatch(model.table());
    List<SelectedRow> selectedRows = new ArrayList<>(endIndex - startIndex);
    for (int index = startIndex; index < endIndex; index++) {
      selectedRows.add(
          SelectedRow.prefetchRow(
              rows.getRow(index), rows.listGroups(index), model.rules(), batch));
    }
    batch.readCells();
    selectedRows.forEach(this::startRow);
  }

  private void startRow(SelectedRow row) {
    var evidence = new RowEvidence(model, row, /* includesMajorities= */ false);
    if (evidence.getConflicts().isEmpty() && sweep == Sweep.CONTESTED) {
      evidence = new RowEvidence(model, row, /* includesMajorities= */ true);
    }
    List<Conflict> conflicts = evidence.getConflicts();
    if (conflicts.isEmpty() || Iterables.any(conflicts, Conflict::isDecidedByPreference)) {
      return;
    }
    List<Edit> dominantEdits = DominantEdits.findEdits(evidence);
    if (!dominantEdits.isEmpty()) {
      addRewrites(evidence, dominantEdits);
    } else if (sweep == Sweep.CONFIDENT && CopiedBlock.isSuspected(evidence)) {
      blocks.add(new CopiedBlock(evidence));
    } else {
      searches.add(new RowSearch(evidence));
    }
  }

  /**
   * Returns whether {@code block} has ended. A refuted block becomes a search if a batch is left.
   */
  private boolean advanceBlock(CopiedBlock block, int batchIndex) {
    boolean mayRequest = batchIndex < sweep.getLookupBatchCount();
    block.adoptKnownGroups();
    if (block.isRefuted()) {
      if (mayRequest) {
        searches.add(new RowSearch(block.getEvidence()));
      }
      return true;
    }
    List<Group> missing = mayRequest ? block.listMissingGroups() : List.of();
    if (!missing.isEmpty()) {
      addRequests(block.getEvidence(), missing);
      return false;
    }
    addRewrites(block.getEvidence(), block.getEdits());
    return true;
  }

  /** Returns whether {@code search} has ended. */
  private boolean advanceSearch(RowSearch search, int batchIndex) {
    search.searchHypotheses();
    if (sweep.defersRow(search)) {
      return true;
    }
    if (batchIndex < sweep.getLookupBatchCount() && requestLookups(search, batchIndex)) {
      search.discardHypotheses();
      return false;
    }
    addRewrites(search.getEvidence(), sweep.chooseEdits(search));
    contestedGroups.addAll(Sweep.listContestedGroups(search));
    return true;
  }

  /** Returns whether {@code search} waits for this batch or for a later one. */
  private boolean requestLookups(RowSearch search, int batchIndex) {
    Set<Group> missing = search.listMissingGroups();
    if (sweep.hasReverseLookups(batchIndex)) {
      missing.addAll(search.listReverseLookups());
    }
    boolean isWaiting =
        !missing.isEmpty()
            || (sweep.hasReverseLookups(batchIndex + 1) && !search.listReverseLookups().isEmpty());
    if (isWaiting) {
      addRequests(search.getEvidence(), missing);
    }
    return isWaiting;
  }

  private void addRequests(RowEvidence evidence, Collection<Group> groups) {
    requests.addAll(groups);
    evidence.releaseCaches(groups);
  }

  /** A cell that would receive a placeholder becomes NULL, like the cells that hold it. */
  private void addRewrites(RowEvidence evidence, List<Edit> edits) {
    for (Edit edit : edits) {
      if (writesPlaceholder(edit)) {
        rewrites.addRewrite(
            evidence,
            edit.column(),
            null,
            edit.createRowCause(evidence, null, Decision.PLACEHOLDER));
      } else {
        rewrites.addRewrite(evidence, edit.column(), edit.value(), edit.createCause(evidence));
      }
    }
  }

  private boolean writesPlaceholder(Edit edit) {
    return sweep == Sweep.CONFIDENT
        && edit.value() != null
        && model.placeholders().contains(new Condition(edit.column(), edit.value()));
  }
}
