package dev.fdrepair.rpc.exchange;

import com.google.common.collect.Lists;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.Exchange.RoundResult;
import dev.fdrepair.rpc.exchange.LogicalExchange.RoundEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Runs one host's <em>logical workers</em>, whose indexes do not depend on the nodes that run them.
 * Each has a task of its own. The host's task waits until all of them have entered a round, and
 * runs that as a {@link SharedRound}.
 */
final class LogicalWorkers {
  private final Scheduler scheduler;
  private final NetworkExchange hosts;
  private final Mailbox mailbox;
  private final WorkerPlacement placement;
  private final List<LogicalExchange> exchanges;

  LogicalWorkers(
      Scheduler scheduler, NetworkExchange hosts, Mailbox mailbox, WorkerPlacement placement) {
    this.scheduler = scheduler;
    this.hosts = hosts;
    this.mailbox = mailbox;
    this.placement = placement;
    exchanges =
        placement.getWorkers(hosts.getWorkerIndex()).stream()
            .mapToObj(worker ->
                new LogicalExchange(
                    scheduler, mailbox, placement, worker, hosts.createRequests(placement, worker)))
            .toList();
  }

  /** See {@link NetworkExchange#runLogicalWorkers}. */
  <R> List<R> runWorkers(Function<Exchange, R> function) {
    List<CompletableFuture<Optional<RoundEntry>>> entries =
        new ArrayList<>(Lists.transform(exchanges, LogicalExchange::getNextEntry));
    List<CompletableFuture<R>> tasks =
        exchanges.stream()
            .map(exchange ->
                scheduler.startBackgroundTask(
                    "logical-worker", () -> runWorker(function, exchange)))
            .toList();
    try {
      while (runRound(entries)) {}
      return scheduler.await(Futures.collectResults(tasks));
    } catch (RuntimeException | Error failure) {
      hosts.abort(FdRepairException.from(failure));
      scheduler.await(
          CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new))
              .handle((_, _) -> true));
      for (CompletableFuture<R> task : tasks) {
        // Damaged data, which a worker finds only at its end, can have made another one fail.
        if (task.state() == Future.State.FAILED
            && FdRepairException.from(task.exceptionNow()).getCode() == ErrorCode.CORRUPT_DATA) {
          scheduler.await(task);
        }
      }
      throw failure;
    }
  }

  private <R> R runWorker(Function<Exchange, R> function, LogicalExchange exchange) {
    try {
      R result = function.apply(exchange);
      exchange.getNextEntry().complete(Optional.empty());
      return result;
    } catch (RuntimeException | Error failure) {
      hosts.abort(FdRepairException.from(failure));
      throw failure;
    }
  }

  /** Replaces {@code entries} with those of the next round. Returns false if all have ended. */
  private boolean runRound(List<CompletableFuture<Optional<RoundEntry>>> entries) {
    List<RoundEntry> entered =
        mailbox.awaitConcurrently(Futures.collectResults(List.copyOf(entries))).stream()
            .flatMap(Optional::stream)
            .toList();
    if (entered.isEmpty()) {
      return false;
    }
    if (entered.size() < entries.size()) {
      throw new IllegalStateException("a logical worker has ended while another runs a round");
    }
    List<RoundResult> results =
        new SharedRound(hosts, placement, Lists.transform(entered, RoundEntry::input)).runRound();
    for (int index = 0; index < entries.size(); index++) {
      entries.set(index, exchanges.get(index).getNextEntry());
      entered.get(index).result().complete(results.get(index));
    }
    return true;
  }
}
