package dev.fdrepair.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.server.shard.proto.StoredTable;
import dev.fdrepair.server.shard.proto.WriteCommand;
import dev.fdrepair.storage.StoreHost;
import dev.fdrepair.storage.TableFiles;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.proto.StoredManifest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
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
      assertThat(AtomicWrite.executeWrite(table, command, 1).getPosition()).isEqualTo(1);
      assertThat(store.isCompacting()).isEqualTo(expectsCompaction);
    }
  }

  private final class LeaderHost implements StoreHost {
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
