package dev.fdrepair.cli.export;

import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the shards that cannot serve a view of a table. */
public final class UnavailableShards {
  /** Longer than an election. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  /** A shard that has continued from a survivor can lack the table, or its current version. */
  private static final Set<ErrorCode> DATA_LOSS_CODES =
      Set.of(ErrorCode.TABLE_NOT_FOUND, ErrorCode.VERSION_EXPIRED);

  private UnavailableShards() {}

  /** Reads one row of every shard, and returns those that fail. Throws if all do. */
  public static List<Integer> findShards(Scheduler scheduler, Table table, TableView view) {
    try (TableView probe = table.withTimeout(PROBE_TIMEOUT).openView(view.getSelector())) {
      List<Optional<FdRepairException>> failures =
          scheduler.await(
              Futures.collectResults(
                  IntStream.range(0, table.getShardCount())
                      .mapToObj(shard ->
                          scheduler.startTask("probe-shard", () -> probeShard(probe, shard)))
                      .toList()));
      if (failures.stream().allMatch(Optional::isPresent)) {
        throw failures.getFirst().orElseThrow();
      }
      return IntStream.range(0, failures.size())
          .filter(shard -> failures.get(shard).isPresent())
          .boxed()
          .toList();
    }
  }

  private static Optional<FdRepairException> probeShard(TableView view, int shard) {
    try (RowCursor cursor = view.scanShard(shard, Scan.ALL.withLimit(1))) {
      var _ = cursor.toList();
      return Optional.empty();
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE
          && !DATA_LOSS_CODES.contains(failure.getCode())) {
        throw failure;
      }
      return Optional.of(failure);
    }
  }
}
