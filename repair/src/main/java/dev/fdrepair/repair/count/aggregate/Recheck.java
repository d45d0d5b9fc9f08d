package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.RecheckException;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.TupleHasher;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import org.jspecify.annotations.Nullable;

/**
 * Tests one worker's counts of one determinant as a certificate that the patched rows satisfy its
 * rules. It uses neither the list of violating groups nor the messages that updated the counts.
 *
 * <ol>
 *   <li>The counted variants are, as a multiset, the real rows outside the uniform groups that were
 *       never loaded. Both sides are compared by a checksum. That of the rows is the one of the
 *       snapshot scan, corrected by reading every rewritten row again.
 *   <li>No counted key also has a group that was never loaded.
 *   <li>The variants of each key agree in the dependent of every exact rule.
 * </ol>
 */
final class Recheck {
  private final GroupingChannel channel;
  private final List<Integer> columns;
  private final BitSet exactPositions = new BitSet();
  private final long[] violationCountsByPosition;
  private long checksum;

  /** For each position, the current group's first cell that is not excepted. */
  private final @Nullable ByteSlice[] firstCells;

  private final BitSet violatedPositions = new BitSet();

  /**
   * One worker's terms, which are added up over all workers.
   *
   * @param checksum adds up to 0 if the counts describe the rows
   * @param incompleteGroupCount the groups that lack snapshot rows or have a negative row count
   */
  record Result(long checksum, long incompleteGroupCount, long[] violationCountsByPosition) {}

  Recheck(GroupingChannel channel, Determinant determinant) {
    this.channel = channel;
    columns = determinant.grouping().getValueColumns();
    violationCountsByPosition = new long[columns.size()];
    firstCells = new ByteSlice[columns.size()];
    determinant.rules().stream()
        .filter(rule -> !rule.isApproximate())
        .forEach(rule -> exactPositions.set(columns.indexOf(rule.dependent())));
  }

  /** Throws ABORTED on every worker unless the results of all workers prove every exact rule. */
  static void checkResults(
      Exchange exchange, List<Determinant> determinants, List<Result> results) {
    var terms = new LongArrayList();
    for (Result result : results) {
      terms.add(result.checksum);
      terms.add(result.incompleteGroupCount);
      terms.addAll(LongList.of(result.violationCountsByPosition));
    }
    PrimitiveIterator.OfLong sums =
        Arrays.stream(exchange.sumLongs(terms.toLongArray())).iterator();
    for (Determinant determinant : determinants) {
      long checksum = sums.nextLong();
      long incompleteGroupCount = sums.nextLong();
      if (checksum != 0 || incompleteGroupCount != 0) {
        throw createFailure(
            "that the rows differ from the counts of", determinant.rules().getFirst());
      }
      for (int column : determinant.grouping().getValueColumns()) {
        long groupCount = sums.nextLong();
        if (groupCount != 0) {
          throw createFailure(groupCount + " groups that violate", determinant.getRule(column));
        }
      }
    }
  }

  Result checkCounts(
      GroupLoader loader,
      RewriteChecksum rewrites,
      GroupStore loadedGroups,
      SplitGroups splitGroups) {
    checksum = loader.getSnapshotChecksum() + rewrites.computeSum();
    long incompleteGroupCount = loader.countUnloadedGroups(loadedGroups);
    for (int group = 0; group < loadedGroups.getGroupCount(); group++) {
      if (!checkLoadedGroup(loadedGroups, group)) {
        incompleteGroupCount++;
      }
    }
    for (int group = 0; group < splitGroups.getLocalVariants().getGroupCount(); group++) {
      checkSplitGroup(splitGroups, group);
    }
    return new Result(checksum, incompleteGroupCount, violationCountsByPosition);
  }

  /** Returns false if a variant has a negative row count. */
  private boolean checkLoadedGroup(GroupStore store, int group) {
    Arrays.fill(firstCells, null);
    violatedPositions.clear();
    for (int variant = store.getFirstVariant(group);
        variant != GroupStore.NONE;
        variant = store.getNextVariant(variant)) {
      long rowCount = store.getRowCount(variant);
      if (rowCount < 0) {
        return false;
      }
      if (rowCount > 0) {
        ByteSlice values = store.getValues(variant);
        addTuple(store.getKey(group), values, -rowCount);
        countViolations(values);
      }
    }
    return true;
  }

  /**
   * One worker's row counts may be negative here. So every cell that differs from the summary's
   * value goes into the checksum, where the counts of all workers must cancel.
   */
  private void checkSplitGroup(SplitGroups splitGroups, int group) {
    GroupStore store = splitGroups.getLocalVariants();
    ByteSlice key = store.getKey(group);
    long keyHash = channel.hashKey(key);
    ByteSlice encodedSummary = splitGroups.getSummary(group);
    GroupSummary summary = channel.getSummaryFormat().wrapSummary(encodedSummary);
    if (splitGroups.hasSummary(group)) {
      // These terms cancel if all workers have the same summary.
      checksum +=
          TupleHasher.computeChecksum(
              keyHash + encodedSummary.hashBytes(),
              splitGroups.isOwned(group) ? 1 - channel.getContext().getWorkerCount() : 1);
    }
    for (int variant = store.getFirstVariant(group);
        variant != GroupStore.NONE;
        variant = store.getNextVariant(variant)) {
      long rowCount = store.getRowCount(variant);
      addTuple(key, store.getValues(variant), -rowCount);
      MessageReader cells = store.getValues(variant).openReader();
      for (int position = 0; rowCount != 0 && position < columns.size(); position++) {
        ByteSlice cell = cells.readEncodedValue();
        List<ValueAggregate> topValues = summary.getColumn(columns.get(position)).topValues();
        Value expected = topValues.isEmpty() ? null : topValues.getFirst().value();
        if (exactPositions.get(position)
            && !TupleCursor.isExcepted(cell)
            && !Objects.equals(cell.openReader().readValue(), expected)) {
          checksum +=
              TupleHasher.computeChecksum(
                  Hashes.combineHashes(keyHash + position, cell.hashBytes()), rowCount);
        }
      }
    }
  }

  private void addTuple(ByteSlice key, ByteSlice values, long rowCount) {
    checksum +=
        TupleHasher.computeChecksum(
            channel.getContext().hasher().computeFingerprint(channel.getGrouping(), key, values),
            rowCount);
  }

  /** Counts, once per group, each exact position at which {@code values} has a different cell. */
  private void countViolations(ByteSlice values) {
    MessageReader cells = values.openReader();
    for (int position = 0; position < exactPositions.length(); position++) {
      ByteSlice cell = cells.readEncodedValue();
      if (!exactPositions.get(position) || TupleCursor.isExcepted(cell)) {
        continue;
      }
      ByteSlice firstCell = firstCells[position];
      if (firstCell == null) {
        firstCells[position] = cell;
      } else if (!violatedPositions.get(position) && !firstCell.hasSameBytes(cell)) {
        violatedPositions.set(position);
        violationCountsByPosition[position]++;
      }
    }
  }

  private static RecheckException createFailure(String finding, Rule rule) {
    return new RecheckException("the recheck found %s rule \"%s\"".formatted(finding, rule.text()));
  }
}
