package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.CellCache;
import dev.fdrepair.repair.count.codec.GroupingCodec;
import dev.fdrepair.repair.spill.ArrayReader;
import dev.fdrepair.repair.spill.ArrayWriter;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores one worker's {@link RetainedIndex} as numbers and arrays, in this order:
 *
 * <ol>
 *   <li>The worker's index, the worker count, its range of owned hashes and its row limit.
 *   <li>The seeds, the options and the row counts of the build.
 *   <li>The number of dependency closures, and for each its deduplication and its representatives.
 *   <li>The number of groupings, and for each the number of its closure, or -1, and its index.
 * </ol>
 *
 * <p>An index starts with its grouping, its key count and its split keys. Any change to this
 * format, to a hash function or to the encoding of a tuple must increase {@link #VERSION}. An index
 * of another version is rebuilt.
 */
public final class IndexFormat {
  public static final int VERSION = 9;

  private static final int NO_CLOSURE = -1;

  private IndexFormat() {}

  public static void writeIndex(RetainedIndex retainedIndex, ArrayWriter writer) {
    CountContext context = retainedIndex.getContext();
    writer.writeLongs(describeWorker(context.exchange(), context.table()));
    writer.writeNumber(context.options().seed());
    writer.writeNumber(context.options().splitsHeavyGroups() ? 1 : 0);
    writer.writeNumber(context.options().memoryBudgetBytes());
    writer.writeNumber(context.hasher().getFingerprintSeed());
    writer.writeNumber(context.tableRowCount());
    writer.writeNumber(context.maxWorkerRowCount());
    List<KeyIndex> indexes = retainedIndex.listIndexes();
    List<Representatives> closures =
        indexes.stream()
            .map(index -> index.getSpec().representatives())
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    writer.writeNumber(closures.size());
    for (Representatives representatives : closures) {
      writeKeyIndex(representatives.getDuplicateIndex(), writer);
      representatives.writeTo(writer);
    }
    writer.writeNumber(indexes.size());
    for (KeyIndex index : indexes) {
      Representatives representatives = index.getSpec().representatives();
      writer.writeNumber(representatives == null ? NO_CLOSURE : closures.indexOf(representatives));
      writeKeyIndex(index, writer);
    }
  }

  /**
   * Returns an index that reads its large arrays in place, and reserves the others from {@code
   * slabs}. Throws CORRUPT_DATA if it was built by another worker.
   *
   * @param table the indexed snapshot, with the same row numbers as in the build
   */
  public static RetainedIndex readIndex(
      ArrayReader reader,
      WorkingTable table,
      Exchange exchange,
      Scheduler scheduler,
      SlabPool slabs,
      SegmentTupleCache tupleCache) {
    long[] storedWorker = reader.readLongs();
    long[] worker = describeWorker(exchange, table);
    if (!Arrays.equals(storedWorker, worker)) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA,
          "the retained index of worker %s does not fit worker %s"
              .formatted(Arrays.toString(storedWorker), Arrays.toString(worker)));
    }
    var options =
        new CountOptions(reader.readNumber(), reader.readNumber() != 0, reader.readNumber());
    var hasher =
        new TupleHasher(table.getSchema().getColumnCount(), options.seed(), reader.readNumber());
    var context =
        new CountContext(
            table,
            table.getExceptedCells(),
            exchange,
            new KeyOwners(exchange),
            scheduler,
            slabs,
            tupleCache,
            new CellCache(table, slabs, 0, hasher::getValueHasher),
            options,
            hasher,
            reader.readNumber(),
            reader.readNumber());
    List<Representatives> closures = new ArrayList<>();
    for (int count = reader.readInt(); count > 0; count--) {
      KeyIndex duplicateIndex = readKeyIndex(reader, context, null, /* findsDuplicates= */ true);
      closures.add(new Representatives(reader, context, duplicateIndex));
    }
    Map<Grouping, KeyIndex> indexes = new HashMap<>();
    for (int count = reader.readInt(); count > 0; count--) {
      int closure = reader.readInt();
      KeyIndex index =
          readKeyIndex(
              reader,
              context,
              closure == NO_CLOSURE ? null : closures.get(closure),
              /* findsDuplicates= */ false);
      indexes.put(index.getGrouping(), index);
    }
    return new RetainedIndex(context, indexes);
  }

  private static long[] describeWorker(Exchange exchange, WorkingTable table) {
    int worker = exchange.getWorkerIndex();
    return new long[] {
      worker,
      exchange.getWorkerCount(),
      exchange.getOwnedRangeStart(worker),
      exchange.getOwnedRangeStart(worker + 1),
      table.getSnapshot().getRowLimit()
    };
  }

  private static void writeKeyIndex(KeyIndex index, ArrayWriter writer) {
    KeyStatistics statistics = index.getSpec().statistics();
    writer.writeBytes(GroupingCodec.encodeGrouping(index.getGrouping()));
    writer.writeNumber(statistics.keyCount());
    writer.writeInts(statistics.splitKeys().toIntArray());
    index.writeTo(writer);
  }

  private static KeyIndex readKeyIndex(
      ArrayReader reader,
      CountContext context,
      @Nullable Representatives representatives,
      boolean findsDuplicates) {
    Grouping grouping = GroupingCodec.decodeGrouping(ByteSlice.of(reader.readBytes()));
    var statistics = new KeyStatistics(reader.readNumber(), new IntOpenHashSet(reader.readInts()));
    var format = new AggregateFormat(context.table().getRuleSet(), grouping);
    // Only a scan reads the weights and recencies of the sources.
    var sourceMeasures = new SpillableLongList[format.getWidth()];
    IndexSpec spec =
        representatives != null
            ? representatives.createSpec(grouping, format, statistics)
            : new IndexSpec(
                grouping,
                format,
                statistics,
                findsDuplicates,
                new Sources(context.getSnapshot(), null),
                null,
                sourceMeasures);
    return KeyIndex.readFrom(reader, context, spec);
  }
}
