package dev.fdrepair.repair.inference;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.table.RewriteCause;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some rows of a sweep, which one thread advances from one lookup batch to the next. */
final class SweepTask {
  private record PendingRewrite(int row, int column, @Nullable Value value, RewriteCause cause) {}

  private final InferenceModel model;
  private final Sweep sweep;
  private final List<SelectedRow> rows;
  private final List<Group> requests = new ArrayList<>();
  private final List<PendingRewrite> rewrites = new ArrayList<>();
  private final List<GroupKey> contestedGroups = new ArrayList<>();
  private List<RowSearch> searches = new ArrayList<>();

  SweepTask(InferenceModel model, Sweep sweep, List<SelectedRow> rows) {
    this.model = model;
    this.sweep = sweep;
    this.rows = rows;
  }

  /**
   * Lets each row decide or request summaries from batch {@code batchIndex}. All earlier requests
   * have been answered. After the sweep's last batch every row decides.
   */
  void advanceSearches(int batchIndex) {
    requests.clear();
    if (batchIndex == 0) {
      rows.forEach(this::startRow);
    }
    List<RowSearch> waiting = new ArrayList<>();
    for (RowSearch search : searches) {
      search.searchHypotheses();
      if (batchIndex < sweep.getLookupBatchCount() && requestLookups(search, batchIndex)) {
        search.discardHypotheses();
        waiting.add(search);
      } else {
        completeSearch(search);
      }
    }
    searches = waiting;
  }

  /** Returns the groups whose summaries must be set before the next call. */
  List<Group> getRequests() {
    return requests;
  }

  int getWaitingRowCount() {
    return searches.size();
  }

  List<GroupKey> getContestedGroups() {
    return contestedGroups;
  }

  /** Changes the table, so only the pass task calls it, after every row has decided. */
  void applyRewrites() {
    for (PendingRewrite rewrite : rewrites) {
      model.table().setValue(rewrite.row(), rewrite.column(), rewrite.value(), rewrite.cause());
    }
  }

  private void startRow(SelectedRow selected) {
    var evidence =
        new RowEvidence(model, selected.row(), selected.groups(), /* includesMajorities= */ false);
    if (evidence.getConflicts().isEmpty() && sweep == Sweep.CONTESTED) {
      evidence =
          new RowEvidence(model, selected.row(), selected.groups(), /* includesMajorities= */ true);
    }
    List<Conflict> conflicts = evidence.getConflicts();
    if (conflicts.isEmpty() || Iterables.any(conflicts, Conflict::isDecidedByPreference)) {
      return;
    }
    List<Edit> dominantEdits = DominantEdits.findEdits(evidence);
    if (dominantEdits.isEmpty()) {
      searches.add(new RowSearch(evidence));
    } else {
      addRewrites(evidence, dominantEdits);
    }
  }

  /** Returns whether {@code search} waits for this batch or for a later one. */
  private boolean requestLookups(RowSearch search, int batchIndex) {
    boolean isWaiting = requests.addAll(search.listMissingGroups());
    if (sweep.hasReverseLookups(batchIndex)) {
      isWaiting |= requests.addAll(search.listReverseLookups());
    }
    return isWaiting
        || (sweep.hasReverseLookups(batchIndex + 1) && !search.listReverseLookups().isEmpty());
  }

  private void completeSearch(RowSearch search) {
    RowEvidence evidence = search.getEvidence();
    addRewrites(evidence, sweep.chooseEdits(search));
    contestedGroups.addAll(Sweep.listContestedGroups(search));
  }

  private void addRewrites(RowEvidence evidence, List<Edit> edits) {
    for (Edit edit : edits) {
      rewrites.add(
          new PendingRewrite(evidence.getRow(), edit.column(), edit.value(), edit.createCause()));
    }
  }
}
