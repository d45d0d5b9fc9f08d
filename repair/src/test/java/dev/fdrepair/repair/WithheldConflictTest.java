package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.Decision;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass lists each conflict that it leaves under an approximate rule. */
class WithheldConflictTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 40})
  void conflictOfProtectedValuesIsListed(int majorityRowCount) {
    var table =
        new VersionedTable("phone name", "phone ~> name", "protect name")
            .addRows(400, row -> "P%d Name%1$d".formatted(row / 4))
            .addRows(majorityRowCount, _ -> "555-0100 Ann")
            .addRows("555-0100 Robert");

    List<Decision> decisions = table.runPass();

    assertThat(listKeys(decisions)).containsExactly("555-0100");
    assertThat(decisions.getFirst().confidence())
        .isEqualTo(majorityRowCount / (majorityRowCount + 1f));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictThatADetachCreatesIsListed(boolean isFallback) {
    var table =
        new VersionedTable("customer zip city", "customer ~> zip", "zip -> city", "protect city")
            .addRows(3, _ -> "C1 01970 Salem")
            .addRows("C1 01970 Denver");

    List<Decision> decisions =
        isFallback ? table.runPass(VersionedTable.FALLBACK_ONLY) : table.runPass();

    assertThat(table.getRow(3)).isEqualTo("C1 - Denver");
    assertThat(listKeys(decisions)).containsExactlyInAnyOrder("C1", "01970");
  }

  private static List<String> listKeys(List<Decision> decisions) {
    return decisions.stream().map(decision -> decision.key().getFirst().toString()).toList();
  }
}
