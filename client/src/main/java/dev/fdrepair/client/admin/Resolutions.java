package dev.fdrepair.client.admin;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.admin.proto.WherePredicate;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import java.util.List;
import java.util.Optional;

/** Relates a {@link Resolution} to the rules of any version. */
public final class Resolutions {
  private Resolutions() {}

  /** Returns {@code resolution} with the fields that identify {@code rule}. */
  public static Resolution withRule(Resolution resolution, Rule rule) {
    return Resolution.newBuilder()
        .addAllKey(resolution.getKeyList())
        .setValue(resolution.getValue())
        .setRule(rule.text())
        .setRuleIndex(rule.index())
        .addAllDeterminant(rule.determinant())
        .setDependent(rule.dependent())
        .addAllConditions(encodeConditions(rule))
        .build();
  }

  /** Returns the rule under which {@code resolution} was recorded. */
  public static Rule decodeRule(Resolution resolution) {
    List<ColumnPredicate> conditions =
        resolution.getConditionsList().stream()
            .map(condition ->
                new ColumnPredicate(
                    condition.getColumn(),
                    ColumnPredicate.Operator.valueOf(condition.getOperator()),
                    Lists.transform(condition.getValuesList(), Value::of)))
            .toList();
    return new Rule(
        resolution.getRuleIndex(),
        resolution.getDeterminantList(),
        resolution.getDependent(),
        conditions,
        resolution.getRule());
  }

  public static List<Value> decodeKey(Resolution resolution) {
    return resolution.getKeyList().stream().map(Value::of).toList();
  }

  /** Whether {@code resolution} is about a group of {@code rule}. */
  public static boolean matchesRule(Resolution resolution, Rule rule) {
    return resolution.getDependent() == rule.dependent()
        && resolution.getDeterminantList().equals(rule.determinant())
        && resolution.getConditionsList().equals(encodeConditions(rule));
  }

  public static boolean hasSameGroup(Resolution left, Resolution right) {
    return left.getKeyList().equals(right.getKeyList()) && matchesRule(left, decodeRule(right));
  }

  /**
   * Returns why passes under {@code rules} cannot apply {@code resolution}, or nothing if they do.
   */
  public static Optional<String> findObstacle(Resolution resolution, RuleSet rules, Schema schema) {
    List<Rule> matches =
        rules.rules().stream().filter(rule -> matchesRule(resolution, rule)).toList();
    int column = resolution.getDependent();
    if (matches.isEmpty()) {
      return Optional.of("the rule has been removed");
    }
    if (matches.stream().anyMatch(rule -> rule.referenceTable() != null)) {
      return Optional.of("a reference table decides the rule's groups; change that table");
    }
    if (schema.isKeyColumn(column) || rules.protectedColumns().contains(column)) {
      return Optional.of("column \"%s\" is protected".formatted(schema.getColumnName(column)));
    }
    if (rules.ignoredValues().contains(new Condition(column, Value.of(resolution.getValue())))) {
      return Optional.of("the rules ignore the value");
    }
    return Streams.zip(
                resolution.getDeterminantList().stream(),
                decodeKey(resolution).stream(),
                Condition::new)
            .anyMatch(rules.ignoredValues()::contains)
        ? Optional.of("the rules ignore the key, so its rows are in no group")
        : Optional.empty();
  }

  private static List<WherePredicate> encodeConditions(Rule rule) {
    return Lists.transform(
        rule.conditions(),
        condition ->
            WherePredicate.newBuilder()
                .setColumn(condition.column())
                .setOperator(condition.operator().name())
                .addAllValues(Lists.transform(condition.values(), Value::toString))
                .build());
  }
}
