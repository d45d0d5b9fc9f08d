package dev.fdrepair.server.pass;

import com.google.common.primitives.Bytes;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The shards that one worker reads as their leader. A shard whose leader has changed since the
 * assignment goes to the worker on its new leader, because in a large cluster the next attempt
 * could meet another change. The worker's task owns an instance.
 */
final class LedShards implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** These cover an election. A leader that has no worker needs another attempt. */
  private static final int MAX_RETRY_COUNT = 10;

  private static final long NO_WORKER = Long.MAX_VALUE;

  private final ShardHost host;
  private final JobContext job;
  private final Function<LocalShard, CompletableFuture<TableSnapshot>> opener;
  private final List<Runnable> retentions = new ArrayList<>();

  /** {@code opener} must fail with NOT_LEADER on a follower. */
  LedShards(
      ShardHost host,
      JobContext job,
      Function<LocalShard, CompletableFuture<TableSnapshot>> opener) {
    this.host = host;
    this.job = job;
    this.opener = opener;
  }

  /** Every worker calls it. Each of the job's shards is in the result of exactly one. */
  List<Part> openParts() {
    List<Part> parts = new ArrayList<>();
    openLedParts(job.shards()).forEach(part -> part.ifPresent(parts::add));
    List<Integer> missingShards =
        gatherShards(
            job.shards().stream()
                .filter(number -> parts.stream().noneMatch(part -> part.shardNumber() == number))
                .toList());
    for (int retryCount = 0; !missingShards.isEmpty(); retryCount++) {
      if (retryCount == MAX_RETRY_COUNT) {
        throw new FdRepairException(
            ErrorCode.UNAVAILABLE, "no worker leads shard " + missingShards.getFirst());
      }
      job.cancellation().sleep(RETRY_DELAY);
      missingShards = claimShards(missingShards, parts);
    }
    return parts;
  }

  /** Releases the directories of the shards. */
  @Override
  public void close() {
    retentions.forEach(Runnable::run);
  }

  /**
   * Adds this worker's share of {@code shards} to {@code parts}, and returns the unclaimed ones.
   */
  private List<Integer> claimShards(List<Integer> shards, List<Part> parts) {
    int worker = job.exchange().getWorkerIndex();
    List<Optional<Part>> claims = openLedParts(shards);
    // Two successive leaders can both have opened a shard.
    long[] owners =
        job.exchange()
            .reduceLongs(
                claims.stream().mapToLong(part -> part.isPresent() ? worker : NO_WORKER).toArray(),
                Math::min);
    IntStream.range(0, owners.length)
        .filter(index -> owners[index] == worker)
        .forEach(index -> parts.add(claims.get(index).orElseThrow()));
    return IntStream.range(0, owners.length)
        .filter(index -> owners[index] == NO_WORKER)
        .mapToObj(shards::get)
        .toList();
  }

  private List<Integer> gatherShards(List<Integer> shards) {
    ByteBuffer contribution = ByteBuffer.allocate(shards.size() * Integer.BYTES);
    shards.forEach(contribution::putInt);
    IntBuffer all =
        ByteBuffer.wrap(job.exchange().reduceAll(contribution.array(), Bytes::concat))
            .asIntBuffer();
    return IntStream.range(0, all.limit()).mapToObj(all::get).toList();
  }

  private List<Optional<Part>> openLedParts(List<Integer> shards) {
    return job.cancellation().awaitAll(shards.stream().map(this::openIfLed).toList());
  }

  private CompletableFuture<Optional<Part>> openIfLed(int number) {
    return CompletableFuture.completedFuture(number)
        .thenApply(host::getLocalShard)
        .thenCompose(shard -> {
          retentions.add(shard.retainDirectory());
          return opener.apply(shard).thenApply(rows -> Optional.of(new Part(number, shard, rows)));
        })
        .exceptionallyCompose(failure ->
            FdRepairException.from(failure).getCode() == ErrorCode.NOT_LEADER
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure));
  }
}
