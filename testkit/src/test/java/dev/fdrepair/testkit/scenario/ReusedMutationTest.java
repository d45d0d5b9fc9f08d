package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write has the mutations as they were when the caller passed them. */
class ReusedMutationTest {
  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);
  private Table table;

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(2);
    table = fixture.client.openTable(TABLE);
  }

  @Test
  void batchIgnoresLaterChangesOfItsListsAndMutations() {
    Mutation first = Mutation.put(Key.of("1")).set("city", "first");
    List<Mutation> mutations = new ArrayList<>(List.of(first));
    WriteBatch batch = new WriteBatch().addAll(table, mutations);
    first.set("city", "changed");
    mutations.set(0, Mutation.put(Key.of("2")).set("city", "second"));

    batch.addAll(table, mutations).commit();

    assertThat(List.of(readCity("1"), readCity("2"))).containsExactly("first", "second");
  }

  @Test
  void writeThatIsRepeatedAfterASplitIgnoresALaterChangeOfItsMutation() {
    fixture.splitShards(12);
    Mutation mutation = Mutation.put(Key.of("1")).set("city", "first");
    CompletableFuture<Boolean> write = table.writeAsync(mutation);
    mutation.set("city", "changed");

    assertThat(fixture.client.getEnvironment().scheduler().await(write)).isTrue();

    assertThat(readCity("1")).isEqualTo("first");
  }

  private String readCity(String id) {
    return table.get(Key.of(id)).orElseThrow().getText("city");
  }
}
