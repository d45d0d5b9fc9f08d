package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.row.MergedRow;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The votes that can have decided one rewrite of a later pass. A pass has several rounds, and its
 * log does not tell whether the row had changed its group before that vote, so both groups count.
 */
record VoteGroups(UndoneLoad load, UndoneLoad.LaterLog pass, CellRewrite rewrite) {
  /**
   * A value that has beaten the row's own.
   *
   * @param groupValue see {@link Dependency#hashGroupValue}
   * @param lead the number of cells by which it outnumbered the row's value, with the row's own
   *     weight, or 0 if one row's time can have decided
   * @param otherCellCount the cells of the group that had another value at the time of the vote
   * @param voteCount the cells that had the value, or 0 if it has not replaced the row's own
   * @param partialHashes identify the group with any value, and the value in any group
   * @param weights null unless the weights of other rows can increase {@code lead}
   */
  record Winner(
      long groupValue,
      long lead,
      long otherCellCount,
      long voteCount,
      Dependency dependency,
      List<Long> partialHashes,
      @Nullable Weights weights) {
    /** Stands for any value of the group of {@code cells}, with the lead of {@code rival}. */
    static Winner ofGroup(
        Dependency dependency, IntFunction<@Nullable Value> cells, @Nullable Winner rival) {
      return new Winner(
          dependency.hashGroup(cells),
          rival == null ? 0 : rival.lead(),
          0,
          0,
          dependency,
          List.of(),
          rival == null ? null : rival.weights());
    }
  }

  /**
   * The log counts cells without their weights.
   *
   * @param winnerHash the {@link SupportHashes#hashExtraWeight} of the winning value
   * @param maxLoserWeight bounds the extra weight of the other rows with the row's own value
   */
  record Weights(long winnerHash, long maxLoserWeight) {}

  /** Returns none if the row is unknown. */
  List<Winner> listWinners() {
    MergedRow row = load.findRowOfPass(rewrite.key(), pass);
    if (row == null) {
      return List.of();
    }
    List<CellRewrite> rowRewrites =
        pass.log().findEntries(rewrite.key()).stream().map(LogEntry::rewrite).toList();
    IntFunction<@Nullable Value> before =
        column -> findValue(row, rowRewrites, column, CellRewrite::oldValue);
    IntFunction<@Nullable Value> after =
        column -> findValue(row, rowRewrites, column, CellRewrite::newValue);
    // Rules that differ only in their conditions have the same groups.
    Set<List<Long>> distinctVotes = new HashSet<>();
    return load.getDependencies().stream()
        .flatMap(dependency ->
            rewrite.reason() == RewriteReason.VOTE
                ? streamNewValue(dependency, List.of(before, after))
                : streamRivals(dependency, before))
        .filter(winner -> distinctVotes.add(List.of(winner.groupValue(), winner.lead())))
        .toList();
  }

  private Stream<Winner> streamNewValue(
      Dependency dependency, List<IntFunction<@Nullable Value>> rowVersions) {
    return rowVersions.stream()
        .filter(_ -> dependency.dependent() == rewrite.column())
        .map(cells -> createWinner(dependency, cells, rewrite.newValue(), rewrite.oldValue()));
  }

  /**
   * A row that has left its group has the votes for the dependent that it disagreed with. No vote
   * decides that a key identifies nothing, or that a NULL spreads, so then any row in the group can
   * be the cause. No later pass could restore such a key.
   */
  private Stream<Winner> streamRivals(Dependency dependency, IntFunction<@Nullable Value> cells) {
    if (!dependency.determinant().contains(rewrite.column())) {
      boolean isSpreadNull =
          dependency.dependent() == rewrite.column() && countVotes(rewrite.oldValue()) > 0;
      return isSpreadNull ? Stream.of(Winner.ofGroup(dependency, cells, null)) : Stream.empty();
    }
    Value ownValue = cells.apply(dependency.dependent());
    if (rewrite.reason() == RewriteReason.PLACEHOLDER || !hasVotesOfDependent(cells)) {
      return Stream.of(Winner.ofGroup(dependency, cells, null));
    }
    List<Winner> rivals =
        rewrite.explanation().topValues().stream()
            .filter(rival -> !Objects.equals(rival.value(), ownValue))
            .map(rival -> createWinner(dependency, cells, rival.value(), ownValue))
            .toList();
    // An earlier round can have given a loaded row of the group the rival value.
    Winner leader = rivals.stream().max(Comparator.comparingLong(Winner::lead)).orElse(null);
    return Stream.concat(rivals.stream(), Stream.of(Winner.ofGroup(dependency, cells, leader)));
  }

  private boolean hasVotesOfDependent(IntFunction<@Nullable Value> cells) {
    return load.getDependencies().stream()
        .filter(dependency -> dependency.determinant().contains(rewrite.column()))
        .anyMatch(dependency -> countVotes(cells.apply(dependency.dependent())) > 0);
  }

  private Winner createWinner(
      Dependency dependency,
      IntFunction<@Nullable Value> cells,
      @Nullable Value winner,
      @Nullable Value loser) {
    long groupValue = dependency.hashGroupValue(cells, winner);
    long loserCount = Math.max(1, countVotes(loser));
    return new Winner(
        groupValue,
        dependency.prefersLatest()
            ? 0
            : countVotes(winner) - loserCount - (dependency.getWeight(cells) - 1),
        rewrite.explanation().cellCount() - countVotes(winner),
        rewrite.reason() == RewriteReason.VOTE ? countVotes(winner) : 0,
        dependency,
        List.of(dependency.hashGroup(cells), dependency.hashValue(winner)),
        dependency.prefersLatest() || dependency.getMaxWeight() == 1
            ? null
            : new Weights(
                SupportHashes.hashExtraWeight(groupValue),
                (loserCount - 1) * (dependency.getMaxWeight() - 1)));
  }

  private long countVotes(@Nullable Value value) {
    return rewrite.explanation().topValues().stream()
        .filter(count -> Objects.equals(count.value(), value))
        .mapToLong(ValueCount::count)
        .sum();
  }

  private @Nullable Value findValue(
      MergedRow row,
      List<CellRewrite> rowRewrites,
      int column,
      Function<CellRewrite, @Nullable Value> side) {
    for (CellRewrite entry : rowRewrites) {
      if (entry.column() == column) {
        return side.apply(entry);
      }
    }
    Value value = row.getValue(column);
    if (row.getHistory().hasChanges(column)) {
      for (CellChange change : row.getCellHistory(column).changes()) {
        if (change.time() > pass.time() && !load.isUndoOfLoadAfter(change.time(), pass)) {
          value = change.oldValue();
        }
      }
    }
    return value;
  }
}
