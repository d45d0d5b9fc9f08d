package dev.fdrepair.testkit.lifecycle;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;
import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.history.Promise;
import dev.fdrepair.testkit.history.Retries;
import dev.fdrepair.testkit.lifecycle.LifecycleHistory.Generation;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Takes one table from its creation to its drop, and checks its feed rows. One task uses it. */
final class GenerationDriver {
  private static final Duration SCHEDULE_INTERVAL = Duration.ofSeconds(1);
  private static final int FEED_COUNT = 3;
  private static final int MAX_TIMESTAMP = 1_000;

  private final FdRepairClient client;
  private final AdminClient admin;
  private final PassClient passes;
  private final Scheduler scheduler;
  private final String tableName;
  private final LifecycleHistory history;
  private final RandomGenerator random;

  /** The timestamps of which the feed rows may have one, given the outcomes of the loads. */
  private final NavigableSet<Integer> possibleTimestamps = new TreeSet<>();

  private int maxLoadedTimestamp = -1;

  GenerationDriver(
      FdRepairClient client, String tableName, LifecycleHistory history, RandomGenerator random) {
    this.client = client;
    this.admin = client.getAdminClient();
    this.passes = client.getPassClient();
    this.scheduler = client.getEnvironment().scheduler();
    this.tableName = tableName;
    this.history = history;
    this.random = random;
  }

  void runGeneration() {
    changeExistence(true, () -> admin.createTable(tableName, LifecycleTable.SCHEMA));
    repeatChange(() -> admin.setRules(tableName, LifecycleTable.RULES));
    repeatChange(() -> passes.setSchedule(tableName, SCHEDULE_INTERVAL));
    for (int feed = 0; feed < FEED_COUNT || maxLoadedTimestamp < 0; feed++) {
      loadFeed(random.nextInt(MAX_TIMESTAMP));
      scheduler.sleep(Retries.DELAY);
    }
    awaitScheduledPass();
    long scanStartNanos = scheduler.getNanoTime();
    List<Row> rows = retryRequest(() -> client.openTable(tableName).scan(Scan.ALL).toList());
    checkFeedRows(rows);
    changeExistence(false, () -> admin.dropTable(tableName));
    history.addGeneration(
        new Generation(
            rows.stream()
                .map(row -> requireNonNull(row.getText(LifecycleTable.OWNER)))
                .collect(toImmutableMultiset()),
            new Interval(scanStartNanos, scheduler.getNanoTime())));
  }

  /** Repeats a create or a drop until it has its effect, and compares that with each response. */
  private void changeExistence(boolean shouldExist, Runnable change) {
    boolean mayHaveApplied = false;
    while (true) {
      Outcome outcome = Outcome.runChange(change);
      mayHaveApplied |= outcome != Outcome.REFUSED;
      boolean hasApplied =
          retryRequest(() -> admin.findTable(tableName)).isPresent() == shouldExist;
      if (hasApplied ? !mayHaveApplied : outcome == Outcome.APPLIED) {
        history.addViolation(
            Promise.P1_WRITES_ARE_SAVED,
            "the list of tables contradicts the outcome %s of a %s"
                .formatted(outcome, shouldExist ? "create" : "drop"));
      }
      if (hasApplied) {
        return;
      }
      scheduler.sleep(Retries.DELAY);
    }
  }

  private void repeatChange(Runnable change) {
    while (Outcome.runChange(change) != Outcome.APPLIED) {
      scheduler.sleep(Retries.DELAY);
    }
  }

  private void loadFeed(int timestamp) {
    var request =
        new LoadRequest(
            tableName,
            List.of(),
            List.of(),
            OnDuplicate.ERROR,
            Optional.of(LifecycleTable.UPDATED_AT));
    Outcome outcome =
        Outcome.runChange(() ->
            client.getLoader().loadRows(request, LifecycleTable.createFeed(timestamp), _ -> {}));
    if (outcome != Outcome.REFUSED) {
      possibleTimestamps.add(timestamp);
    }
    if (outcome == Outcome.APPLIED) {
      maxLoadedTimestamp = Math.max(maxLoadedTimestamp, timestamp);
    }
    possibleTimestamps.headSet(maxLoadedTimestamp).clear();
  }

  /** Returns once a pass that begins after this call has committed. */
  private void awaitScheduledPass() {
    long startNanos = scheduler.getNanoTime();
    int lastNumber = listPasses().stream().mapToInt(Pass::getNumber).max().orElse(0);
    while (listPasses().stream()
        .noneMatch(
            pass -> pass.getNumber() > lastNumber && pass.getState() == Pass.State.COMMITTED)) {
      checkState(
          scheduler.getNanoTime() - startNanos < Retries.TIMEOUT.toNanos(),
          "no scheduled pass has committed within %s",
          Retries.TIMEOUT);
      scheduler.sleep(Retries.DELAY);
    }
  }

  private void checkFeedRows(List<Row> rows) {
    List<Integer> timestamps =
        rows.stream()
            .map(row -> row.getText(LifecycleTable.UPDATED_AT))
            .filter(Objects::nonNull)
            .map(Integer::valueOf)
            .distinct()
            .toList();
    if (timestamps.size() != 1 || !LifecycleTable.hasAllFeedRows(rows)) {
      history.addViolation(
          Promise.P5_NO_PARTIAL_REPAIR, "the feed rows are not those of one load: " + rows);
    } else if (!possibleTimestamps.containsAll(timestamps)) {
      history.addViolation(
          Promise.P1_WRITES_ARE_SAVED,
          "expected a timestamp in %s after loads with --if-newer, but got %s"
              .formatted(possibleTimestamps, timestamps));
    }
    if (!LifecycleTable.satisfiesRules(rows)) {
      history.addViolation(Promise.P3_RULES_HOLD, "a scheduled pass left a violation: " + rows);
    }
  }

  private List<Pass> listPasses() {
    return retryRequest(() -> passes.listPasses(tableName)).getPassesList();
  }

  private <T> T retryRequest(Supplier<T> request) {
    return Retries.retryRequest(scheduler, request);
  }
}
