package dev.fdrepair.repair.decision;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.repair.VersionedTable;
import dev.fdrepair.repair.decision.cost.CostFunction;
import dev.fdrepair.repair.decision.cost.LossFunction;
import dev.fdrepair.repair.decision.cost.TermFixture;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.RuleIndex;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchMemoryTest {
  private final MemoryAccount memory = MemoryAccount.createUnlimited();

  @Test
  void searchUnderOneRuleReservesNothing() {
    RowSearch search = createSearch(1, memory);

    search.searchRepairs(false);

    assertThat(search.createPlan()).isNotNull();
    assertThat(memory.getPeakBytes()).isZero();
  }

  @Test
  void searchUnderManyRulesHoldsReservationUntilReleased() {
    RowSearch search = createSearch(15, memory);

    search.searchRepairs(false);
    assertThat(memory.getReservedBytes()).isGreaterThan(SearchMemory.MAX_UNRESERVED_RUNNING_BYTES);

    search.suspendSearch();
    assertThat(memory.getReservedBytes()).isPositive().isLessThan(memory.getPeakBytes());

    search.releaseMemory();
    assertThat(memory.getReservedBytes()).isZero();
  }

  @Test
  void searchBeyondBudgetAbortsJob() {
    RowSearch search = createSearch(15, new MemoryBudget(128 << 10).openAccount(MemoryPool.JOBS));

    assertThatThrownBy(() -> search.searchRepairs(false))
        .hasMessageContaining("the job exceeds the memory budget");
  }

  /** Each of {@code width} keys determines {@code width} dependents, all wrong in the first row. */
  private static RowSearch createSearch(int width, MemoryAccount account) {
    String dependents = joinNames("d", width, ", ");
    var table =
        new VersionedTable(
            joinNames("k", width, " ") + " " + joinNames("d", width, " "),
            IntStream.range(0, width)
                .mapToObj(key -> "k" + key + " -> " + dependents)
                .toArray(String[]::new));
    table.addRows(
        4, row -> joinNames("key", width, " ") + " " + joinNames(row == 0 ? "x" : "y", width, " "));
    var fixture = new TermFixture(table);
    RuleIndex rules = fixture.getRules();
    Candidate unchanged = fixture.createUnchangedCandidate(0);
    return new RowSearch(
        rules,
        InferenceParameters.DEFAULT,
        new CostFunction(rules, fixture.getErrors(), new LossFunction(rules, fixture.getSample())),
        account,
        unchanged.getRow(),
        unchanged.getConflicts());
  }

  private static String joinNames(String prefix, int count, String separator) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).collect(joining(separator));
  }
}
