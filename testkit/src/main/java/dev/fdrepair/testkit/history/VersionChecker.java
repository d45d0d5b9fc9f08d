package dev.fdrepair.testkit.history;

import dev.fdrepair.testkit.history.OperationRecord.Aborted;
import dev.fdrepair.testkit.history.OperationRecord.CommittedPass;
import dev.fdrepair.testkit.history.OperationRecord.Load;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Checks that every operation takes effect on all shards at one instant, or not at all.
 *
 * <p>The rows that no client writes have a known state in each table version. Every read must match
 * one version in all such rows. That version includes each operation that ended before the read and
 * none that started after it, and is no lower than the version of any read that ended before it.
 * Giving each read the lowest such version, in order of start time, finds an assignment if one
 * exists.
 */
final class VersionChecker {
  private final History history;

  /** Element i turns version i into version i + 1. */
  private final List<OperationRecord> commits;

  private final List<List<RowState>> versions = new ArrayList<>();

  private record LowerBound(long timeNanos, int version) {}

  VersionChecker(History history) {
    this.history = history;
    this.commits =
        history.operations().stream().filter(operation -> !(operation instanceof Aborted)).toList();
    versions.add(
        IntStream.range(0, history.table().getRowCount())
            .mapToObj(HistoryTable::getInitialState)
            .toList());
    commits.forEach(commit -> versions.add(applyOperation(versions.getLast(), commit)));
  }

  List<PromiseViolation> findViolations() {
    var bounds = new PriorityQueue<LowerBound>(Comparator.comparingLong(LowerBound::timeNanos));
    for (int i = 0; i < commits.size(); i++) {
      bounds.add(new LowerBound(commits.get(i).interval().endNanos(), i + 1));
    }
    List<PromiseViolation> violations = new ArrayList<>(checkSnapshots());
    int minVersion = 0;
    for (ReadRecord read :
        history.reads().stream()
            .sorted(Comparator.comparingLong(candidate -> candidate.interval().startNanos()))
            .toList()) {
      while (!bounds.isEmpty() && bounds.element().timeNanos() < read.interval().startNanos()) {
        minVersion = Math.max(minVersion, bounds.remove().version());
      }
      OptionalInt version = findVersion(read, minVersion);
      if (version.isEmpty()) {
        violations.add(describeViolation(read, minVersion));
      } else if (version.getAsInt() > minVersion) {
        bounds.add(new LowerBound(read.interval().endNanos(), version.getAsInt()));
      }
    }
    return violations;
  }

  /** Checks that each pass started from the result of the previous operation. */
  private List<PromiseViolation> checkSnapshots() {
    List<Integer> allRows = IntStream.range(0, history.table().getRowCount()).boxed().toList();
    List<PromiseViolation> violations = new ArrayList<>();
    for (int version = 0; version < commits.size(); version++) {
      if (commits.get(version) instanceof CommittedPass pass) {
        findMismatch(new ReadRecord(pass.interval(), allRows, pass.before()), version)
            .ifPresent(mismatch ->
                violations.add(
                    new PromiseViolation(
                        Promise.P5_NO_PARTIAL_REPAIR,
                        "in the snapshot of pass %d, %s".formatted(pass.number(), mismatch))));
      }
    }
    return violations;
  }

  private OptionalInt findVersion(ReadRecord read, int minVersion) {
    return IntStream.range(minVersion, versions.size())
        .takeWhile(version ->
            version == 0
                || commits.get(version - 1).interval().startNanos() <= read.interval().endNanos())
        .filter(version -> findMismatch(read, version).isEmpty())
        .findFirst();
  }

  private Optional<String> findMismatch(ReadRecord read, int version) {
    for (int i = 0; i < read.rows().size(); i++) {
      int row = read.rows().get(i);
      RowState expected = versions.get(version).get(row);
      if (!HistoryTable.isWritable(row) && !read.states().get(i).equals(expected)) {
        return Optional.of(
            "row %d is %s, but after %d commits it is %s"
                .formatted(row, read.states().get(i), version, expected));
      }
    }
    return Optional.empty();
  }

  /** A wrong read during a commit breaks P2. Otherwise an operation has left a partial result. */
  private PromiseViolation describeViolation(ReadRecord read, int minVersion) {
    boolean overlapsCommit =
        commits.stream()
            .map(OperationRecord::interval)
            .anyMatch(commit ->
                commit.startNanos() <= read.interval().endNanos()
                    && read.interval().startNanos() <= commit.endNanos());
    return new PromiseViolation(
        overlapsCommit ? Promise.P2_COMMITS_ARE_ATOMIC : Promise.P5_NO_PARTIAL_REPAIR,
        "the read of %d rows at %s matches no table version that it may see: %s"
            .formatted(
                read.rows().size(), read.interval(), findMismatch(read, minVersion).orElseThrow()));
  }

  private static List<RowState> applyOperation(List<RowState> rows, OperationRecord operation) {
    return switch (operation) {
      case CommittedPass pass -> pass.after();
      case Load load ->
          IntStream.range(0, rows.size())
              .mapToObj(row ->
                  HistoryTable.isLoaded(row) ? rows.get(row).withCity(load.city()) : rows.get(row))
              .toList();
      case Aborted _ -> rows;
    };
  }
}
