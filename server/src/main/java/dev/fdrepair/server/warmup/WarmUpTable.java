package dev.fdrepair.server.warmup;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.workload.Workload;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A table of generated rows that are scattered over a few shards, so that its workers take the
 * branches for remote rows and keys. One task owns it.
 */
final class WarmUpTable implements AutoCloseable {
  static final int SHARD_COUNT = 3;

  private final Environment environment;
  private final Path directory;
  private final List<WarmUpShard> shards;

  /** Replaces the content of {@code directory} with an empty table. */
  WarmUpTable(Environment environment, Path directory, Schema schema) {
    this.environment = environment;
    this.directory = directory;
    environment.disk().deleteRecursively(directory);
    shards =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(
                index -> new WarmUpShard(environment, directory.resolve("shard-" + index), schema))
            .toList();
  }

  WarmUpShard getShard(int index) {
    return shards.get(index);
  }

  List<RowBatch> listBatches() {
    return shards.stream().flatMap(shard -> shard.listBatches().stream()).toList();
  }

  void loadRows(IntStream ids, Workload workload) {
    int[] allIds = ids.toArray();
    environment
        .scheduler()
        .runInParallel(
            SHARD_COUNT,
            index -> {
              WarmUpShard shard = shards.get(index);
              shard.loadRows(
                  Arrays.stream(allIds).filter(id -> findShard(id).equals(shard)), workload);
            });
  }

  void editRow(Workload workload, int id) {
    findShard(id).editRow(workload, id);
  }

  /** Commits and compacts each shard's latest patch. */
  void commitPatches() {
    shards.forEach(WarmUpShard::commitPatch);
    compactRows();
  }

  void compactRows() {
    shards.forEach(WarmUpShard::compactRows);
  }

  @Override
  public void close() {
    shards.forEach(WarmUpShard::close);
    environment.disk().deleteRecursively(directory);
  }

  private WarmUpShard findShard(int id) {
    return shards.get(Math.floorMod(Hashes.mixBits(id), SHARD_COUNT));
  }
}
