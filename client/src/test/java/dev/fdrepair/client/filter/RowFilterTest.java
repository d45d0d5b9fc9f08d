package dev.fdrepair.client.filter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RowFilterTest {
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of());
  private static final Filter FIRST_ZIP = Filter.equalTo("zip", "1");
  private static final Filter SECOND_ZIP = Filter.equalTo("zip", "2");
  private static final Filter CITY = Filter.equalTo("city", "Oslo");

  @Test
  void conjunctionRestrictsEachColumnOfAnEquality() {
    assertThat(findPossibleValues(Filter.in("zip", List.of("1", "2")).and(FIRST_ZIP).and(CITY)))
        .isEqualTo(Map.of(1, Set.of(Value.of("1")), 2, Set.of(Value.of("Oslo"))));
  }

  @Test
  void disjunctionRestrictsOnlyTheColumnsThatAllOperandsRestrict() {
    assertThat(findPossibleValues(FIRST_ZIP.and(CITY).or(SECOND_ZIP)))
        .isEqualTo(Map.of(1, Set.of(Value.of("1"), Value.of("2"))));
    assertThat(findPossibleValues(FIRST_ZIP.or(CITY))).isEmpty();
    assertThat(findPossibleValues(FIRST_ZIP.or(Filter.isNull("zip")))).isEmpty();
  }

  @Test
  void otherComparisonsRestrictNothing() {
    assertThat(findPossibleValues(FIRST_ZIP.asNumeric())).isEmpty();
    assertThat(findPossibleValues(FIRST_ZIP.negate())).isEmpty();
  }

  private static Map<Integer, Set<Value>> findPossibleValues(Filter filter) {
    return RowFilter.compile(filter.toMessage(SCHEMA), SCHEMA).findPossibleValues();
  }
}
