package dev.fdrepair.workload.random;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An entity type: a partition of the rows into instances. An instance determines its parents. Only
 * {@link RandomSchema}'s constructor modifies the lists.
 */
final class Entity {
  final String name;
  final int[] instanceByRow;
  final int instanceCount;

  /** The drawn mean number of rows per instance, which is independent of the row count. */
  final double nominalSize;

  final List<Entity> parents = new ArrayList<>();
  final List<Column> columns = new ArrayList<>();

  /** The primary key, then the alternate keys. */
  final List<List<Column>> keys = new ArrayList<>();

  Entity(String name, int[] instanceByRow, double nominalSize) {
    this.name = name;
    this.instanceByRow = instanceByRow;
    this.instanceCount = Arrays.stream(instanceByRow).max().orElseThrow() + 1;
    this.nominalSize = nominalSize;
  }

  /** Returns this entity, then every entity that it determines. */
  Stream<Entity> getClosure() {
    return Stream.concat(Stream.of(this), getAncestors());
  }

  Stream<Entity> getAncestors() {
    return parents.stream().flatMap(Entity::getClosure).distinct();
  }

  /** Returns the shuffled instances per instance of {@code scope}; one list if it is null. */
  Collection<List<Integer>> partitionInstances(@Nullable Entity scope, SplittableRandom random) {
    int[] scopeByInstance = new int[instanceCount];
    for (int row = 0; scope != null && row < instanceByRow.length; row++) {
      scopeByInstance[instanceByRow[row]] = scope.instanceByRow[row];
    }
    Map<Integer, List<Integer>> partitions = new TreeMap<>();
    for (int instance = 0; instance < instanceCount; instance++) {
      partitions.computeIfAbsent(scopeByInstance[instance], _ -> new ArrayList<>()).add(instance);
    }
    partitions.values().forEach(members -> Collections.shuffle(members, random));
    return partitions.values();
  }

  /** Returns a group per instance, with Zipf or geometric group sizes of mean {@code fanIn}. */
  int[] drawGroups(@Nullable Entity scope, double fanIn, SplittableRandom schemaRandom) {
    double zipfExponent = Draws.drawOptional(schemaRandom, 0.5, 0.4, 0.99); // 0 selects geometric
    SplittableRandom dataRandom = schemaRandom.split();
    double meanSize = Math.clamp(instanceCount / 8.0, 1, fanIn); // about 8 groups or more
    int[] groups = new int[instanceCount];
    int groupCount = 0;
    for (List<Integer> members : partitionInstances(scope, dataRandom)) {
      int firstGroup = groupCount;
      int rankCount = (int) (members.size() / meanSize + dataRandom.nextDouble());
      double totalWeight = StrictMath.pow(rankCount + 1, 1 - zipfExponent) - 1;
      for (int i = 0; i < members.size(); i++) {
        if (i == 0 || (zipfExponent > 0 ? i < rankCount : dataRandom.nextDouble(meanSize) < 1)) {
          groups[members.get(i)] = groupCount++;
        } else if (zipfExponent > 0) {
          double weight = 1 + dataRandom.nextDouble() * totalWeight;
          int rank = (int) StrictMath.pow(weight, 1 / (1 - zipfExponent));
          groups[members.get(i)] = Math.min(firstGroup + rank, groupCount) - 1;
        } else {
          groups[members.get(i)] = groupCount - 1;
        }
      }
    }
    return groups;
  }
}
