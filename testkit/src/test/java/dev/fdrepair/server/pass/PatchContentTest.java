package dev.fdrepair.server.pass;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchContentTest {
  private static final Schema SCHEMA = Schema.of(List.of("id", "city"), List.of("id"), List.of());
  private static final int SHARD = 4;

  @AutoClose private final Environment environment = Environment.createReal();
  private final SlabPool pool = new SlabPool(0, MemoryAccount.createUnlimited(), ScratchSpace.HEAP);
  @TempDir private Path directory;

  /** Worker 0 is the primary, worker 1 a secondary, and worker 2 has no part of the shard. */
  @Test
  void primaryReceivesEverySegmentOfASecondary() {
    List<PatchContent> contents =
        List.of(createContent("a"), createContent("b", "c", "d"), createContent());
    var cluster = new InMemoryCluster(environment.scheduler(), contents.size());

    var _ =
        cluster.runJob(exchange -> {
          int worker = exchange.getWorkerIndex();
          PatchContent.sendToPrimaries(
              exchange,
              Map.of(SHARD, contents.get(worker)),
              worker == 1 ? Map.of(SHARD, 0) : Map.of());
          return worker;
        });

    assertThat(cluster.getRoundCount()).isEqualTo(3);
    assertThat(writeFile(contents.getFirst()))
        .hasSameBinaryContentAs(writeFile(createContent("a", "b", "c", "d")));
  }

  @Test
  void passMayShrinkButNotGrowAnOversizedRow() {
    Schema schema =
        Schema.of(
            IntStream.range(0, 20).mapToObj(column -> "c" + column).toList(),
            List.of("c0"),
            List.of());
    Value[] row = new Value[schema.getColumnCount()];
    Arrays.fill(row, Value.of("x".repeat(1_000_000)));
    row[0] = Value.of("key");
    var content =
        new PatchContent(
            new TableFiles(environment.withMemory(new MemoryBudget(128 << 20)), directory, schema),
            pool);
    IntConsumer rewriter =
        length ->
            content.addRewrites(
                List.of(HeapRowBatch.of(row.length, List.<Value[]>of(row))),
                _ ->
                    List.of(
                        new Rewrite(
                            0,
                            1,
                            Value.of("y".repeat(length)),
                            7,
                            0,
                            RewriteReason.VOTE,
                            new Explanation("", List.of(), 0, List.of()))));

    rewriter.accept(999_999);
    assertThatThrownBy(() -> rewriter.accept(1_000_001))
        .hasMessageContaining("would grow the row with the key [key]");
  }

  /** Returns a content with one segment, of one rewrite, for each of {@code keys}. */
  private PatchContent createContent(String... keys) {
    var content = new PatchContent(new TableFiles(environment, directory, SCHEMA), pool);
    var explanation = new Explanation("", List.of(), 0, List.of());
    var rewrite = new Rewrite(0, 1, Value.of("Boston"), 7, 0, RewriteReason.VOTE, explanation);
    for (String key : keys) {
      Value[] row = {Value.of(key), Value.of("Bostn")};
      content.addRewrites(
          List.of(HeapRowBatch.of(row.length, List.<Value[]>of(row))), _ -> List.of(rewrite));
    }
    return content;
  }

  private Path writeFile(PatchContent content) {
    return directory.resolve(content.writeFile(new DecisionRecords(pool)));
  }
}
