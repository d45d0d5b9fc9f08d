package dev.fdrepair.cli.export;

import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.formats.ExportParts;
import dev.fdrepair.formats.csv.FormulaFinder;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import dev.fdrepair.formats.io.StagedOutput;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes {@link ShardedRows} on all cores, to one file or to one file per shard. */
public final class Exporter {
  private static final int PROGRESS_ROW_COUNT = 4096;

  /** A Parquet row group with its dictionaries, and the pages of the scan. */
  private static final long MIN_WRITER_BYTES = 64 << 20;

  private static final int MAX_WRITER_COUNT = 4;

  private final Scheduler scheduler;
  private final ShardedRows rows;
  private final FileFormat format;
  private final LongConsumer progressListener;
  private final AtomicLong writtenRowCount = new AtomicLong();
  private final FormulaFinder formulas = new FormulaFinder();

  /** {@code progressListener} receives the number of rows written so far, on any thread. */
  public Exporter(
      Scheduler scheduler, ShardedRows rows, FileFormat format, LongConsumer progressListener) {
    this.scheduler = scheduler;
    this.rows = rows;
    this.format =
        rows.shardCount() < scheduler.getParallelism() ? format.withScheduler(scheduler) : format;
    this.progressListener = progressListener;
  }

  public long getWrittenRowCount() {
    return writtenRowCount.get();
  }

  /** Returns what the user should know about the written cells. */
  public Optional<String> findNotice() {
    return formulas.findNotice();
  }

  public void writeFile(Path file) {
    try (StagedOutput output = StagedOutput.createFile(file)) {
      List<Path> parts = output.getPartFiles(rows.shardCount());
      scheduler.runInParallel(parts.size(), shard -> writeShard(shard, format, parts.get(shard)));
      output.commitParts(parts, format, rows.columnNames());
    }
  }

  /**
   * Parts that will appear one by one need {@code namesPartCount}, so that a load can count them.
   */
  public void writeDirectory(Path directory, boolean namesPartCount) {
    try (StagedOutput output = StagedOutput.createDirectory(directory)) {
      scheduler.runInParallel(
          rows.shardCount(),
          shard ->
              writeShard(
                  shard, format, output.getPath().resolve(getPartName(shard, namesPartCount))));
      output.commit();
    }
  }

  /** Adds the files of {@code shards} to a directory in which other nodes may write theirs. */
  void writeShards(Path directory, List<Integer> shards, MemoryAccount memory) {
    long limitBytes = memory.getLimitBytes();
    long writerBytes =
        Math.min(limitBytes, Math.max(MIN_WRITER_BYTES, limitBytes / MAX_WRITER_COUNT));
    scheduler.runInParallel(
        shards.size(),
        index -> {
          int shard = shards.get(index);
          try (MemoryAccount writerMemory = memory.openChild();
              StagedOutput output =
                  StagedOutput.createFile(
                      directory.resolve(getPartName(shard, /* namesPartCount= */ true)))) {
            writerMemory.awaitBytes(writerBytes, scheduler::sleep);
            writeShard(shard, format.limitBuffers(writerBytes), output.getPath());
            output.commit();
          }
        });
  }

  private void writeShard(int shard, FileFormat shardFormat, Path file) {
    try (RowWriter writer =
        formulas.wrapWriter(
            shardFormat.createWriter(file, rows.columnNames()), shardFormat, rows.columnNames())) {
      rows.reader()
          .readShard(
              shard,
              new ShardedRows.RowConsumer() {
                @Override
                public void accept(List<@Nullable Value> cells) {
                  writer.writeRow(cells);
                  recordProgress(1);
                }

                @Override
                public void acceptBatch(CellBatch batch) {
                  writer.writeBatch(batch);
                  recordProgress(batch.getRowCount());
                }
              });
    }
  }

  private void recordProgress(int addedRowCount) {
    long rowCount = writtenRowCount.addAndGet(addedRowCount);
    if (rowCount % PROGRESS_ROW_COUNT < addedRowCount) {
      progressListener.accept(rowCount);
    }
  }

  private String getPartName(int shard, boolean namesPartCount) {
    return (namesPartCount
            ? ExportParts.formatName(shard, rows.shardCount())
            : String.format(Locale.ROOT, "part-%05d", shard))
        + format.getExtension();
  }
}
