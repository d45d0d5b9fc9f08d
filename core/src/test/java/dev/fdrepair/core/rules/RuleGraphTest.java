package dev.fdrepair.core.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

class RuleGraphTest {
  @Test
  void columnsOfACycleShareALevel() {
    var graph =
        new RuleGraph(
            5,
            List.of(
                createRule(0, 0, 1),
                createRule(1, 1, 2),
                createRule(2, 2, 1),
                createRule(3, 2, 3),
                createRule(4, 0, 4)));

    assertThat(graph.computeLevels()).containsExactly(List.of(1, 2, 4), List.of(3));
    assertThat(graph.hasPath(1, 1)).isTrue();
    assertThat(graph.isStrictlyUpstream(1, 2)).isFalse();
    assertThat(graph.isStrictlyUpstream(0, 3)).isTrue();
  }

  @Test
  void whereColumnCountsAsAnInput() {
    var conditional =
        new Rule(1, List.of(0), 2, List.of(ColumnPredicate.ofEquality(1, Value.of("US"))), "");
    var graph = new RuleGraph(3, List.of(createRule(0, 0, 1), conditional));

    assertThat(graph.getInputs(conditional)).containsExactly(0, 1);
    assertThat(graph.computeLevels()).containsExactly(List.of(1), List.of(2));
  }

  @Test
  void graphOfSomeRulesHasTheirInputs() {
    List<Rule> rules = List.of(createRule(1, 0, 1), createRule(3, 1, 2));

    var graph = new RuleGraph(3, rules);

    assertThat(rules).map(graph::getInputs).containsExactly(List.of(0), List.of(1));
  }

  private static Rule createRule(int index, int determinant, int dependent) {
    return new Rule(index, List.of(determinant), dependent, List.of(), "");
  }
}
