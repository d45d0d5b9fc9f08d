package dev.fdrepair.server.pass;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchSpace;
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
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchContentTest {
  @AutoClose private final Environment environment = Environment.createReal();
  private final SlabPool pool = new SlabPool(0, MemoryAccount.createUnlimited(), ScratchSpace.HEAP);
  @TempDir private Path directory;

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
}
