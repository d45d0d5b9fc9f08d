package dev.fdrepair.repair.decision.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesParser;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImpliedRulesTest {
  /** The expected string has one letter per rule: subsumed, implied by a chain, or "-". */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a -> c; a, b -> c                         | -S
          a, b -> c; a -> c                         | S-
          a -> c; a -> c where b = '1'              | -S
          a -> c where b = '1'; a, d -> c           | --
          a -> c; a, b ~> c                         | -S
          a ~> c; a, b -> c                         | --
          a -> c; a, b -> c from prices             | --
          a -> b; b -> c; a -> c                    | --I
          a -> c; a -> b; b -> c                    | I--
          a -> b; b ~> c; a -> c                    | ---
          a -> b; b -> c where d = '1'; a -> c      | ---
          a -> b; a -> c; b, c -> d; a -> d         | ---I
          a -> b; b -> a; a -> c; b -> c            | ---I
          """)
  void classifiesEachRule(String text, String expected) {
    Schema schema = Schema.of(List.of("id", "a", "b", "c", "d"), List.of("id"), List.of());
    List<Rule> rules = RulesParser.parseRules("rules", text.replace("; ", "\n"), schema).rules();
    var implied = new ImpliedRules(rules, rule -> rule.referenceTable() != null);

    assertThat(rules)
        .map(rule -> implied.isSubsumed(rule) ? "S" : implied.isImplied(rule) ? "I" : "-")
        .containsExactly(expected.split(""));
  }
}
