package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.core.rules.RuleSet;
import java.util.BitSet;

/** What the primary key and the {@code protect} directives permit a pass to rewrite. Immutable. */
final class Protection {

  private final RuleGraph graph;

  private final BitSet protectedColumns = new BitSet();

  Protection(Schema schema, RuleSet ruleSet) {

    graph = new RuleGraph(schema.getColumnCount(), ruleSet.rules());
    schema.keyColumns().forEach(protectedColumns::set);
    ruleSet.protectedColumns().forEach(protectedColumns::set);
  }

  RuleGraph getGraph() {
    return graph;
  }

  boolean isProtected(int column) {
    return protectedColumns.get(column);
  }

  boolean isRigid(Rule rule) {
    return graph.getInputs(rule).stream().allMatch(this::isProtected);
  }
}
