package dev.fdrepair.storage.load;

import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.SectionSlice;
import dev.fdrepair.storage.load.EventChainBuilder.EventChain;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;

/**
 * Groups the rows of a load that have one key, and finds the keys whose result differs from that of
 * the {@link DuplicateResolver}'s winner alone. The losers of each segment are sorted by their
 * winner in a mapped file, so the heap does not grow with the load.
 */
final class RowCombiner {
  private static final int ROW_BITS = Integer.bitCount(Segment.MAX_ROW_COUNT);

  private final TableFiles files;
  private final List<TaggedSegment> segments;
  private final LoadOptions options;
  private final boolean separatesFiles;
  private final BitSet columns = new BitSet();

  /** One segment's losers. Each is its winner's segment and row, followed by its own row. */
  private static final class LoserRun {
    final TaggedSegment segment;
    final SectionSlice losers;
    final int count;
    int index;
    long loser;

    LoserRun(TaggedSegment segment, SectionSlice losers, int count) {
      this.segment = segment;
      this.losers = losers;
      this.count = count;
    }

    boolean tryAdvance() {
      if (index == count) {
        return false;
      }
      loser = losers.readLong((long) index++ * Long.BYTES, losers.getReads());
      return true;
    }

    long getWinner() {
      return loser >>> ROW_BITS;
    }
  }

  /** With {@code separatesFiles}, the chains keep what the undo of a single file needs. */
  RowCombiner(
      TableFiles files, List<TaggedSegment> segments, LoadOptions options, boolean separatesFiles) {
    this.files = files;
    this.segments = segments;
    this.options = options;
    this.separatesFiles = separatesFiles;
    options.columns().forEach(columns::set);
  }

  /**
   * Passes each key's chain to {@code output}, and marks the winner that it replaces as deleted.
   */
  void combineRows(BiConsumer<PrimaryKey, EventChain> output) {
    var runs =
        new PriorityQueue<>(
            Comparator.comparingLong(LoserRun::getWinner)
                .thenComparingLong(run -> run.segment.getSourceTag(0)));
    segments.forEach(
        segment -> sortLosers(segment).filter(LoserRun::tryAdvance).ifPresent(runs::add));
    while (!runs.isEmpty()) {
      long packedWinner = runs.element().getWinner();
      InputRow winner = unpackRow(packedWinner);
      PrimaryKey key = winner.getKey();
      var builder = new EventChainBuilder(options, files.getSchema(), key.values(), separatesFiles);
      builder.addRow(winner);
      while (!runs.isEmpty() && runs.element().getWinner() == packedWinner) {
        LoserRun run = runs.remove();
        boolean hasLoser = true;
        for (; hasLoser && run.getWinner() == packedWinner; hasLoser = run.tryAdvance()) {
          builder.addRow(new InputRow(run.segment, (int) run.loser & Segment.MAX_ROW_COUNT));
        }
        if (hasLoser) {
          runs.add(run);
        }
      }
      builder
          .buildChain(winner)
          .ifPresent(chain -> {
            output.accept(key, chain);
            winner.segment().rows().deletedRows().set(winner.row());
          });
    }
  }

  private Optional<LoserRun> sortLosers(TaggedSegment segment) {
    var losers = new LongArrayList();
    BitSet losingRows = segment.rows().deletedRows();
    for (int row = losingRows.nextSetBit(0); row >= 0; row = losingRows.nextSetBit(row + 1)) {
      var loser = new InputRow(segment, row);
      long winner = findWinner(loser.getKey());
      if (canAffect(loser, unpackRow(winner))) {
        losers.add((winner << ROW_BITS) | row);
      }
    }
    if (losers.isEmpty()) {
      return Optional.empty();
    }
    Arrays.sort(losers.elements(), 0, losers.size());
    return Optional.of(
        new LoserRun(segment, files.spillLongs(FileKind.SOURCE_TAGS, losers), losers.size()));
  }

  /** Most duplicates are updates that a later complete row of the same file replaces. */
  private boolean canAffect(InputRow loser, InputRow winner) {
    return options.duplicatePolicy() == DuplicatePolicy.DISJOINT
        || options.duplicatePolicy() == DuplicatePolicy.FIRST
        || options.isUpdateOnly()
        || loser.isDeleting()
        || winner.isDeleting()
        || (separatesFiles && loser.getFile() != winner.getFile())
        || !winner.copyWrittenColumns(columns).equals(columns);
  }

  private long findWinner(PrimaryKey key) {
    for (int index = 0; index < segments.size(); index++) {
      TableSegment segment = segments.get(index).rows();
      int row = segment.segment().findRow(key);
      if (row != Segment.NO_ROW && !segment.deletedRows().get(row)) {
        return ((long) index << ROW_BITS) | row;
      }
    }
    throw new IllegalStateException("a losing row of the load has no winner");
  }

  private InputRow unpackRow(long packedRow) {
    return new InputRow(
        segments.get((int) (packedRow >>> ROW_BITS)), (int) packedRow & Segment.MAX_ROW_COUNT);
  }
}
