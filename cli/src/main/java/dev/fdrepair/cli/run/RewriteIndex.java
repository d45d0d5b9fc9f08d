package dev.fdrepair.cli.run;

import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableIntMap;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The entries of a rewrite log, without their explanations, by key. Beyond a share of the heap they
 * spill. Any thread may add entries, and after that any thread may read them.
 */
final class RewriteIndex {
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final Explanation NO_EXPLANATION = new Explanation("", List.of(), 0, List.of());
  private static final List<RewriteReason> REASONS = List.of(RewriteReason.values());

  private final ScratchDirectory.Space scratchSpace;
  private final SpillableStringList entries;
  private final SpillableIntMap lastIndexesByHash;

  /** For each entry, the index of the previous one with the same key hash. */
  private final SpillableLongList previousIndexes;

  private final Set<Integer> columns = new HashSet<>();

  RewriteIndex(ScratchDirectory.Space scratchSpace) {
    this.scratchSpace = scratchSpace;
    var pool = new SlabPool(MAX_HEAP_BYTES, MemoryAccount.createUnlimited(), scratchSpace);
    entries = new SpillableStringList(pool);
    lastIndexesByHash = new SpillableIntMap(pool);
    previousIndexes = new SpillableLongList(pool);
  }

  void addEntry(RewriteEntry entry) {
    MessageWriter encoded = encodeEntry(entry);
    int keyHash = hashKey(entry.key());
    synchronized (this) {
      previousIndexes.add(lastIndexesByHash.put(keyHash, entries.getSize()));
      entries.addString(encoded.asSlice());
      columns.add(entry.column());
    }
  }

  Set<Integer> getColumns() {
    return columns;
  }

  /** Returns the entries of {@code key}, in the order of their addition. */
  List<RewriteEntry> findEntries(Key key) {
    List<RewriteEntry> matches = new ArrayList<>();
    for (int index = lastIndexesByHash.get(hashKey(key));
        index != SpillableIntMap.ABSENT;
        index = previousIndexes.getLowInt(index)) {
      RewriteEntry entry = decodeEntry(index);
      if (entry.key().equals(key)) {
        matches.add(entry);
      }
    }
    return matches.reversed();
  }

  Stream<RewriteEntry> streamEntries() {
    return IntStream.range(0, entries.getSize()).mapToObj(this::decodeEntry);
  }

  /** Returns the entries in {@link PassLog#ENTRY_ORDER}. */
  Stream<RewriteEntry> streamSortedEntries() {
    int[] indexes = IntStream.range(0, entries.getSize()).toArray();
    IntArrays.parallelQuickSort(indexes, this::compareEntries);
    return IntStream.of(indexes).mapToObj(this::decodeEntry);
  }

  /** Throws CORRUPT_DATA if a spilled entry is or was damaged. */
  void verifyChecksum() {
    scratchSpace.verifyChecksum();
  }

  private int compareEntries(int leftIndex, int rightIndex) {
    MessageReader left = entries.getString(leftIndex).openReader();
    MessageReader right = entries.getString(rightIndex).openReader();
    int keyOrder = PassLog.KEY_ORDER.compare(readKey(left), readKey(right));
    return keyOrder != 0 ? keyOrder : Integer.compare(left.readInt(), right.readInt());
  }

  private static int hashKey(Key key) {
    return key.hashCode() & Integer.MAX_VALUE;
  }

  private static Key readKey(MessageReader reader) {
    return new Key(reader.readList(reader::readNonNullValue));
  }

  private static MessageWriter encodeEntry(RewriteEntry entry) {
    var writer = new MessageWriter();
    writer.writeList(entry.key().values(), writer::writeValue);
    writer.writeVarint(entry.column());
    writer.writeVarint(entry.pass());
    writer.writeValue(entry.oldValue());
    writer.writeValue(entry.newValue());
    writer.writeFixedLong(entry.classId());
    writer.writeFixedInt(entry.ruleIndex());
    writer.writeVarint(REASONS.indexOf(entry.reason()));
    writer.writeBoolean(entry.superseded());
    writer.writeFixedLong(entry.decisionId());
    writer.writeFixedInt(Float.floatToIntBits(entry.confidence()));
    writer.writeBoolean(entry.spreadsEdit());
    return writer;
  }

  private RewriteEntry decodeEntry(int index) {
    MessageReader reader = entries.getString(index).openReader();
    Key key = readKey(reader);
    int column = reader.readInt();
    return new RewriteEntry(
        reader.readInt(),
        key,
        column,
        reader.readValue(),
        reader.readValue(),
        reader.readFixedLong(),
        reader.readFixedInt(),
        REASONS.get(reader.readInt()),
        reader.readBoolean(),
        NO_EXPLANATION,
        reader.readFixedLong(),
        Float.intBitsToFloat(reader.readFixedInt()),
        reader.readBoolean());
  }
}
