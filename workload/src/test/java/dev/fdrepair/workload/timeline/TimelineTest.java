package dev.fdrepair.workload.timeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.rules.Rule;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimelineTest {
  @ParameterizedTest
  @ValueSource(strings = {"billing", "purchasing", "rental"})
  void truthSatisfiesTheRulesAndAboutFivePercentOfStaffWritesAreMistaken(String name) {
    Timeline timeline = Timeline.generate(name, 4_000, 20, 1);
    Map<Integer, List<String>> trueRows = new HashMap<>();
    double staffWriteCount = 0;
    int mistakeCount = 0;
    for (Event event : timeline.events()) {
      if (event instanceof Event.TruthChange change) {
        trueRows.put(change.rowId(), change.cells());
      } else if (event instanceof Event.Write(_, Event.Writer writer, Event.RowUpdate update)
          && (writer == Event.Writer.STAFF || writer == Event.Writer.STAFF_FORM)) {
        staffWriteCount++;
        mistakeCount += isTrue(update, trueRows.getOrDefault(update.rowId(), List.of())) ? 0 : 1;
      }
    }
    timeline.parseRules().forEach(rule -> assertRuleHolds(rule, trueRows.values()));
    assertThat(mistakeCount / staffWriteCount).isBetween(0.03, 0.07);
  }

  @ParameterizedTest
  @ValueSource(strings = {"billing", "purchasing", "rental"})
  void seedDeterminesTheEvents(String name) {
    assertThat(Timeline.generate(name, 1_000, 2, 1).events())
        .isEqualTo(Timeline.generate(name, 1_000, 2, 1).events())
        .isNotEqualTo(Timeline.generate(name, 1_000, 2, 2).events());
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void buyerNamesSufficeForALargeTable() {
    assertThat(new PurchasingEntities(400_000, new Sampler(1)).createOrderLines()).isNotEmpty();
  }

  @Test
  void refusesUnknownNamesAndTooFewRows() {
    assertThatThrownBy(() -> Timeline.generate("bank", 1_000, 1, 1))
        .hasMessageContainingAll("bank", "billing");
    assertThatThrownBy(() -> Timeline.generate("billing", 10, 1, 1))
        .hasMessageContaining("10 rows");
  }

  private static boolean isTrue(Event.RowUpdate update, List<String> trueRow) {
    return update.valuesByColumn().entrySet().stream()
        .allMatch(cell -> cell.getValue().equals(trueRow.get(cell.getKey())));
  }

  private static void assertRuleHolds(Rule rule, Collection<List<String>> rows) {
    Map<List<String>, String> valuesByKey = new HashMap<>();
    for (List<String> row : rows) {
      List<String> key = rule.determinant().stream().map(row::get).toList();
      String value = row.get(rule.dependent());
      if (!key.contains("")) {
        assertThat(valuesByKey.computeIfAbsent(key, _ -> value)).as(rule.text()).isEqualTo(value);
      }
    }
  }
}
