package dev.fdrepair.workload.random;

import static dev.fdrepair.workload.random.Draws.drawOptional;
import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A random subset of the dependencies that hold in a {@link RandomSchema}'s clean table. */
final class RandomRules {
  private final SplittableRandom random;
  private final Map<List<Column>, Set<Column>> dependentsByDeterminant = new LinkedHashMap<>();

  RandomRules(SplittableRandom random) {
    this.random = random;
  }

  /** Declares rules from each entity's keys to its own columns and to its ancestors' columns. */
  void declareKeyRules(List<Entity> entities, @Nullable Column placeholderColumn) {
    double directRate = random.nextDouble(0.7, 1);
    double transitiveRate = drawOptional(random, 0.5, 0.05, 0.4);
    double alternateRate = drawOptional(random, 0.6, 0.2, 1);
    Entity root = entities.getFirst(); // its rule is unconditional, so there is at least one
    addRule(root.keys.getFirst(), root.parents.getFirst().keys.getFirst(), 1);
    for (Entity entity : entities) {
      List<Column> primaryKey = entity.keys.getFirst();
      for (List<Column> key : entity.keys) {
        double rate = key.equals(primaryKey) ? directRate : alternateRate;
        addRule(key, primaryKey, key.getFirst().equals(placeholderColumn) ? 1 : directRate);
        addRule(key, entity.columns, rate);
        entity.parents.forEach(parent -> addRule(key, parent.keys.getFirst(), rate));
        entity
            .getAncestors()
            .forEach(ancestor -> addRule(key, ancestor.columns, rate * transitiveRate));
      }
    }
  }

  /** Declares {@code determinant -> dependent} with the given probability for each dependent. */
  void addRule(List<Column> determinant, List<Column> dependents, double probability) {
    for (Column dependent : dependents) {
      if (!determinant.contains(dependent) && random.nextDouble() < probability) {
        dependentsByDeterminant
            .computeIfAbsent(determinant, _ -> new LinkedHashSet<>())
            .add(dependent);
      }
    }
  }

  List<Column> getDeterminantColumns() {
    return dependentsByDeterminant.keySet().stream().flatMap(List::stream).distinct().toList();
  }

  List<Column> getDependentColumns() {
    return dependentsByDeterminant.values().stream().flatMap(Set::stream).distinct().toList();
  }

  String formatRules() {
    return dependentsByDeterminant.entrySet().stream()
        .map(rule -> joinNames(rule.getKey()) + " -> " + joinNames(rule.getValue()))
        .collect(joining("\n", "", "\n"));
  }

  private static String joinNames(Collection<Column> columns) {
    return columns.stream().map(Column::name).collect(joining(", "));
  }
}
