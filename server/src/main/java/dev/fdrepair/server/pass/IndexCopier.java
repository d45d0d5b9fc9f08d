package dev.fdrepair.server.pass;

import com.google.protobuf.Empty;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.balance.PartSurvey;
import dev.fdrepair.server.files.DirectoryTransfer;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.proto.IndexParameters;
import dev.fdrepair.server.pass.proto.PartCopy;
import dev.fdrepair.server.pass.proto.PartDescriptor;
import dev.fdrepair.server.shard.ShardHost;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part of the job that keeps each part of a retained index on two replicas of its
 * shards. The node fetches the parts that it should have, and then deletes the redundant ones.
 */
public final class IndexCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexCopier.class);

  static final JobType<IndexParameters, Empty> JOB =
      new JobType<>(
          "index-copy", IndexParameters.parser(), Empty.parser(), JobType.Kind.BACKGROUND);

  /** A copy leaves room for the next build, whose scratch files and result cover two parts. */
  private static final int FREE_BYTES_PER_COPIED_BYTE = 5;

  private final Disk disk;
  private final ShardHost host;
  private final LocalSnapshots snapshots;
  private final RetainedIndexStore indexes;
  private final DirectoryTransfer transfer;

  public IndexCopier(
      Environment environment,
      Transport transport,
      int nodeId,
      ShardHost host,
      LocalSnapshots snapshots,
      RetainedIndexStore indexes) {
    this.disk = environment.disk();
    this.host = host;
    this.snapshots = snapshots;
    this.indexes = indexes;
    transfer =
        new DirectoryTransfer(
            environment,
            transport,
            nodeId,
            indexes.getDirectory(),
            file -> IndexPart.verifyFile(disk, file));
  }

  public void registerHandlers(Dispatcher dispatcher, WorkerService workers) {
    transfer.registerHandlers(dispatcher);
    workers.registerFunction(
        JOB,
        (job, parameters) ->
            indexes.borrowIndex(parameters.getInput(), lease -> copyParts(job, lease)));
  }

  private Optional<Empty> copyParts(JobContext job, RetainedIndexStore.Lease lease) {
    int localHost = job.exchange().getWorkerIndex();
    PartSurvey survey = snapshots.surveyParts(job, lease.describeCopies(), false);
    for (PartDescriptor part : survey.listParts()) {
      if (survey.listTargetHosts(part).contains(localHost)
          && lease.listParts().stream().noneMatch(copy -> copy.getDescriptor().equals(part))) {
        fetchPart(job, lease, survey.listSavedCopies(part));
      }
    }
    PartSurvey result = snapshots.surveyParts(job, lease.describeCopies(), false);
    lease.deleteParts(part -> result.isRedundant(part.getDescriptor(), localHost));
    for (IndexPart part : lease.listParts()) {
      job.cancellation().throwIfCancelled();
      part.prepareTakeover();
    }
    if (!result.listParts().isEmpty()) {
      lease.recordUse();
    }
    return Optional.of(Empty.getDefaultInstance());
  }

  /** A part that cannot be fetched keeps fewer copies until the next job. */
  private void fetchPart(
      JobContext job, RetainedIndexStore.Lease lease, Map<Integer, PartCopy> copiesByHost) {
    for (Map.Entry<Integer, PartCopy> source : copiesByHost.entrySet()) {
      int node = job.exchange().getNodeId(source.getKey());
      PartCopy copy = source.getValue();
      String sourceName = lease.getDirectoryName(copy.getDirectoryId());
      try {
        lease.importPart(target -> fetchFiles(job, copy.getPart(), node, sourceName, target));
        return;
      } catch (FdRepairException | UncheckedIOException failure) {
        job.cancellation().throwIfCancelled();
        LOGGER.warn(
            "Cannot copy the retained index {} of node {}: {}",
            sourceName,
            node,
            failure.getMessage());
      }
    }
  }

  /** Segments have the same names on all replicas, so most are linked instead of downloaded. */
  private void fetchFiles(
      JobContext job, PartDescriptor part, int node, String sourceName, Path target) {
    List<Path> shardDirectories =
        part.getShardsList().stream()
            .map(shard -> host.getLocalShard(shard).getFiles().getDirectory())
            .toList();
    SortedMap<String, Long> sizesByName =
        new TreeMap<>(
            job.cancellation().await(transfer.listFiles(node, sourceName)).getSizesByNameMap());
    sizesByName.remove(IndexPart.MANIFEST_FILE_NAME);
    sizesByName.keySet().removeIf(name -> tryLinkFile(name, shardDirectories, target));
    long byteCount = sizesByName.values().stream().mapToLong(size -> size).sum();
    DiskReserve.checkFreeSpace(disk, target, target, FREE_BYTES_PER_COPIED_BYTE * byteCount);
    for (String name : sizesByName.keySet()) {
      transfer.downloadFile(node, sourceName, name, target, job.cancellation()::await);
    }
    transfer.downloadFile(
        node, sourceName, IndexPart.MANIFEST_FILE_NAME, target, job.cancellation()::await);
  }

  private boolean tryLinkFile(String name, List<Path> shardDirectories, Path target) {
    return IndexPart.isStorageFile(name)
        && shardDirectories.stream()
            .anyMatch(source -> disk.tryLinkFile(source.resolve(name), target.resolve(name)));
  }
}
