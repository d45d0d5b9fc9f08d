package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Compares each record of one partition, byte by byte and in place, with the first record that has
 * its key. One thread owns it.
 */
final class GroupComparison {
  private static final int EMPTY_SLOT = -1;

  /** An open-addressing table of group indexes, at most half full. */
  private final int[] groupsBySlot;

  // The location of each group's first record, and the group's row count.
  private final byte[][] messages;
  private final int[] offsets;
  private final long[] rowCounts;

  private final Int2ObjectMap<BitSet> differingDependentsByGroup = new Int2ObjectOpenHashMap<>();
  private int groupCount;

  GroupComparison(List<Chunk> chunks) {
    int recordCount = chunks.stream().mapToInt(Chunk::recordCount).sum();
    groupsBySlot = new int[2 * recordCount];
    Arrays.fill(groupsBySlot, EMPTY_SLOT);
    messages = new byte[recordCount][];
    offsets = new int[recordCount];
    rowCounts = new long[recordCount];
    for (Chunk chunk : chunks) {
      var reader = new MessageReader(chunk.bytes());
      reader.skipBytes(chunk.offset());
      for (int i = 0; i < chunk.recordCount(); i++) {
        addRecord(chunk.bytes(), reader);
      }
    }
  }

  /** Returns the counts of {@code rules}, which are in the order of the records' dependents. */
  List<RuleViolations> countViolations(List<Rule> rules) {
    long[] violatingGroupCounts = new long[rules.size()];
    long[] violatingRowCounts = new long[rules.size()];
    differingDependentsByGroup.forEach((group, dependents) ->
        dependents.stream()
            .forEach(i -> {
              violatingGroupCounts[i]++;
              violatingRowCounts[i] += rowCounts[group];
            }));
    return IntStream.range(0, rules.size())
        .mapToObj(i ->
            new RuleViolations(
                rules.get(i).index(), violatingGroupCounts[i], violatingRowCounts[i]))
        .toList();
  }

  private void addRecord(byte[] message, MessageReader reader) {
    int start = reader.getPosition();
    reader.skipBytes(reader.readInt());
    int group = findOrAddGroup(message, start, reader.getPosition());
    reader.skipBytes(reader.readInt());
    if (!firstRecordStartsWith(group, message, start, reader.getPosition())) {
      markDifferences(group, readDependents(message, start));
    }
    int bitSetLength = reader.readInt();
    if (bitSetLength > 0) {
      getDifferingDependents(group)
          .or(BitSet.valueOf(ByteBuffer.wrap(message, reader.getPosition(), bitSetLength)));
      reader.skipBytes(bitSetLength);
    }
    rowCounts[group] += reader.readVarint();
  }

  private int findOrAddGroup(byte[] message, int keyStart, int keyEnd) {
    int slot =
        Hashes.getBucket(
            Hashes.hashStable(message, keyStart, keyEnd - keyStart), groupsBySlot.length);
    while (groupsBySlot[slot] != EMPTY_SLOT) {
      if (firstRecordStartsWith(groupsBySlot[slot], message, keyStart, keyEnd)) {
        return groupsBySlot[slot];
      }
      slot = (slot + 1) % groupsBySlot.length;
    }
    messages[groupCount] = message;
    offsets[groupCount] = keyStart;
    groupsBySlot[slot] = groupCount;
    return groupCount++;
  }

  /** Byte strings begin with their length, so an equal prefix consists of equal byte strings. */
  private boolean firstRecordStartsWith(int group, byte[] message, int start, int end) {
    byte[] first = messages[group];
    int firstEnd = Math.min(first.length, offsets[group] + end - start);
    return Arrays.equals(first, offsets[group], firstEnd, message, start, end);
  }

  private void markDifferences(int group, MessageReader actual) {
    MessageReader expected = readDependents(messages[group], offsets[group]);
    for (int i = 0; expected.hasRemaining(); i++) {
      if (!Objects.equals(expected.readValue(), actual.readValue())) {
        getDifferingDependents(group).set(i);
      }
    }
  }

  private static MessageReader readDependents(byte[] message, int recordOffset) {
    var reader = new MessageReader(message);
    reader.skipBytes(recordOffset);
    reader.skipBytes(reader.readInt());
    return new MessageReader(reader.readByteString());
  }

  private BitSet getDifferingDependents(int group) {
    return differingDependentsByGroup.computeIfAbsent(group, _ -> new BitSet());
  }
}
