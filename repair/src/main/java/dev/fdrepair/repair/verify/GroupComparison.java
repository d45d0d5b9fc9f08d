package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.wire.MessageReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the records of one partition's groups byte by byte. One thread owns it. */
final class GroupComparison {
  private final Map<Value, Group> groupsByKey = new HashMap<>();

  private static final class Group {
    final byte[] dependents;
    long rowCount;
    @Nullable BitSet differingDependents;

    Group(byte[] dependents) {
      this.dependents = dependents;
    }

    BitSet getDifferingDependents() {
      if (differingDependents == null) {
        differingDependents = new BitSet();
      }
      return differingDependents;
    }
  }

  void addRecords(byte[] chunk) {
    var reader = new MessageReader(chunk);
    while (reader.hasRemaining()) {
      Value key = Value.wrap(reader.readByteString());
      byte[] dependents = reader.readByteString();
      byte[] differingInBatch = reader.readByteString();
      Group group = groupsByKey.computeIfAbsent(key, _ -> new Group(dependents));
      group.rowCount += reader.readVarint();
      if (differingInBatch.length > 0) {
        group.getDifferingDependents().or(BitSet.valueOf(differingInBatch));
      }
      if (!Arrays.equals(group.dependents, dependents)) {
        markDifferences(group, dependents);
      }
    }
  }

  /** Returns the counts of {@code rules}, which are in the order of the records' dependents. */
  List<RuleViolations> countViolations(List<Rule> rules) {
    long[] groupCounts = new long[rules.size()];
    long[] rowCounts = new long[rules.size()];
    for (Group group : groupsByKey.values()) {
      if (group.differingDependents != null) {
        group.differingDependents.stream()
            .forEach(i -> {
              groupCounts[i]++;
              rowCounts[i] += group.rowCount;
            });
      }
    }
    return IntStream.range(0, rules.size())
        .mapToObj(i -> new RuleViolations(rules.get(i).index(), groupCounts[i], rowCounts[i]))
        .toList();
  }

  private static void markDifferences(Group group, byte[] dependents) {
    var expected = new MessageReader(group.dependents);
    var actual = new MessageReader(dependents);
    for (int i = 0; expected.hasRemaining(); i++) {
      if (!Objects.equals(expected.readValue(), actual.readValue())) {
        group.getDifferingDependents().set(i);
      }
    }
  }
}
