package dev.fdrepair.cli.export;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import dev.fdrepair.cli.export.proto.CheckDirectoryRequest;
import dev.fdrepair.cli.export.proto.ExportShardsRequest;
import dev.fdrepair.cli.export.proto.ExportShardsResponse;
import dev.fdrepair.cli.remote.UploadedOutput;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.MountTable;
import dev.fdrepair.formats.io.StagedOutput;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.load.LongPoll;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A node's side of {@code export --on-nodes}. The {@code node} command registers it, because the
 * server module knows no file formats. Thread-safe.
 */
public final class NodeExportService {
  static final Method<CheckDirectoryRequest, Empty> CHECK_DIRECTORY =
      Method.of(
          "export.check_directory", Role.ADMIN, CheckDirectoryRequest.parser(), Empty.parser());
  static final Method<ExportShardsRequest, ExportShardsResponse> EXPORT_SHARDS =
      Method.of(
          "export.export_shards",
          Role.ADMIN,
          ExportShardsRequest.parser(),
          ExportShardsResponse.parser());

  private static final Duration RESULT_RETENTION = Duration.ofMinutes(10);

  private final FdRepairClient client;
  private final Scheduler scheduler;
  private final Cache<Long, RunningExport> exportsById =
      CacheBuilder.newBuilder().expireAfterAccess(RESULT_RETENTION).build();

  private NodeExportService(FdRepairClient client) {
    this.client = client;
    this.scheduler = client.getEnvironment().scheduler();
  }

  /** Registers the handlers, which read the table through the node's own {@code client}. */
  public static void registerHandlers(Dispatcher dispatcher, FdRepairClient client) {
    var service = new NodeExportService(client);
    dispatcher.register(CHECK_DIRECTORY, service::checkDirectory);
    dispatcher.register(EXPORT_SHARDS, service::pollExport);
  }

  private CompletableFuture<Empty> checkDirectory(CheckDirectoryRequest request) {
    return scheduler.startTask(
        "export-check",
        () -> {
          StagedOutput.checkEmptyDirectory(Path.of(request.getDirectory()));
          MountTable.readTable().checkNotPrivate(Path.of(request.getDirectory()));
          return Empty.getDefaultInstance();
        });
  }

  private CompletableFuture<ExportShardsResponse> pollExport(ExportShardsRequest request) {
    RunningExport export =
        exportsById.asMap().computeIfAbsent(request.getExportId(), _ -> startExport(request));
    return LongPoll.awaitResult(
        scheduler, export.result(), () -> createResponse(export.exporter(), false));
  }

  private RunningExport startExport(ExportShardsRequest request) {
    Table table = client.openTable(request.getTable());
    FileFormat format =
        request.getParquet()
            ? FileFormats.PARQUET
            : new CsvOptions(request.getCsvOptionsMap()).getOutputFormat();
    var exporter =
        new Exporter(
            scheduler,
            SelectedRows.selectRows(
                table, table.openView(request.getView()), request.getSelection()),
            format,
            _ -> {});
    return new RunningExport(
        exporter,
        scheduler.startBackgroundTask(
            "export",
            () -> {
              writeShards(exporter, request);
              return createResponse(exporter, true);
            }));
  }

  private void writeShards(Exporter exporter, ExportShardsRequest request) {
    MemoryAccount memory = client.getEnvironment().memory().openAccount(MemoryPool.FILES);
    if (!request.hasUploadLocation()) {
      exporter.writeShards(Path.of(request.getDirectory()), request.getShardsList(), memory);
      return;
    }
    // The temporary directory holds only the files that are written at the same time.
    for (List<Integer> shards :
        Lists.partition(request.getShardsList(), scheduler.getParallelism())) {
      UploadedOutput.writeObjects(
          scheduler,
          request.getUploadLocation(),
          directory -> exporter.writeShards(directory, shards, memory));
    }
  }

  private static ExportShardsResponse createResponse(Exporter exporter, boolean isDone) {
    return ExportShardsResponse.newBuilder()
        .setDone(isDone)
        .setNotice(exporter.findNotice().orElse(""))
        .setRowCount(exporter.getWrittenRowCount())
        .build();
  }

  private record RunningExport(Exporter exporter, CompletableFuture<ExportShardsResponse> result) {}
}
