package dev.fdrepair.server.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.server.shard.proto.StoredTable;
import dev.fdrepair.server.shard.proto.WriteCommand;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.proto.StoredManifest;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader compacts the data of release 0.2.0 at once, so that all replicas get its histories. */
class UpgradeCompactionTest {
  private static final Schema SCHEMA = Schema.of(List.of("id", "city"), List.of("id"), List.of());

  private final Environment environment = Environment.createReal();
  private final CompletableFuture<Void> proposal = new CompletableFuture<>();
  private final TableFiles files;

  UpgradeCompactionTest(@TempDir Path directory) {
    files = new TableFiles(environment, directory, SCHEMA);
  }

  @AfterEach
  void closeEnvironment() {
    proposal.complete(null);
    environment.close();
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,false"})
  void onlyAnOldManifestStartsACompaction(int formatVersion, boolean expectsCompaction) {
    ByteString manifest =
        StoredManifest.newBuilder().setFormatVersion(formatVersion).build().toByteString();

    try (TableStore store = TableStore.restore(files, new LeaderHost(), manifest)) {
      assertThat(store.isCompacting()).isEqualTo(expectsCompaction);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1000,false"})
  void onlyAnOldWriteCommandStartsACompaction(int maxRowBytes, boolean expectsCompaction) {
    ShardTable table = ShardTable.open(files, new LeaderHost(), StoredTable.getDefaultInstance());
    WriteCommand command = WriteCommand.newBuilder().setMaxRowBytes(maxRowBytes).build();

    try (TableStore store = table.store()) {
      assertThat(
              AtomicWrite.executeWrite(
                      table,
                      command,
                      DecodedMutation.decodeCommitted(command.getRequest(), table.getSchema()),
                      1,
                      ClusterVersion.LATEST)
                  .getPosition())
          .isEqualTo(1);
      assertThat(store.isCompacting()).isEqualTo(expectsCompaction);
    }
  }

  /** An earlier release could log such a write on any heap. Its decoded cells take about 80 MB. */
  @Test
  void writeOfManyCellsIsNotDecodedWhole(@TempDir Path directory) {
    Schema schema =
        Schema.of(
            IntStream.rangeClosed(0, 120).mapToObj(index -> "c" + index).toList(),
            List.of("c0"),
            List.of());
    RowMutation template =
        RowMutation.newBuilder()
            .addAllColumns(IntStream.rangeClosed(1, 120).boxed().toList())
            .setCells(CellWriter.encodeCells(Collections.nCopies(120, Value.of("Y"))))
            .build();
    WriteCommand.Builder command =
        WriteCommand.newBuilder().setMaxRowBytes(RowLimits.MAX_ROW_BYTES);
    for (int row = 0; row < 10_000; row++) {
      command
          .getRequestBuilder()
          .addMutations(
              template.toBuilder().setKey(CellWriter.encodeCells(List.of(Value.of("k" + row)))));
    }
    Supplier<Long> firstSampleBytes = Suppliers.memoize(UpgradeCompactionTest::measureLiveBytes);
    var host =
        new LeaderHost() {
          @Override
          public boolean isLeader() {
            // The store first asks during the write, once a compaction is due.
            var _ = firstSampleBytes.get();
            return false;
          }
        };
    ShardTable table =
        ShardTable.open(
            new TableFiles(environment, directory, schema), host, StoredTable.getDefaultInstance());
    long initialBytes = measureLiveBytes();

    try (TableStore store = table.store()) {
      assertThat(
              AtomicWrite.executeWrite(
                      table,
                      command.build(),
                      DecodedMutation.decodeCommitted(command.getRequest(), table.getSchema()),
                      1,
                      ClusterVersion.LATEST)
                  .getPosition())
          .isEqualTo(1);
      assertThat(firstSampleBytes.get() - initialBytes).isLessThan(40 << 20);
      assertThat(store.getRow(List.of(Value.of("k9999")), List.of(120)))
          .containsExactly(Value.of("Y"));
    }
  }

  private static long measureLiveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private class LeaderHost implements StoreHost {
    @Override
    public void reportCorruptFile(String name) {}

    @Override
    public void releaseFiles(List<String> names) {}

    @Override
    public boolean isLeader() {
      return true;
    }

    @Override
    public CompletableFuture<?> proposeCompactionBegin() {
      return proposal;
    }

    @Override
    public CompletableFuture<?> proposeCompactionFinish(
        long beginPosition, String baseFileName, List<String> fileNames) {
      return proposal;
    }
  }
}
