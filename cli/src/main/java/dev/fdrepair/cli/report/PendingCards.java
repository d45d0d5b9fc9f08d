package dev.fdrepair.cli.report;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.cli.result.CellView;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.Provenance;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the rows that the review page shows for some decisions. */
record PendingCards(List<Item> items, boolean hasSnapshot) {
  /**
   * Of each shard. The rows of a decision that follows very large ones then come from its group
   * alone.
   */
  private static final int MAX_LOG_LINES = 2_000;

  private static final int MAX_TASK_COUNT = 32;

  /** {@code form} is null for a role that may not review. */
  record Item(
      DecisionCard card, String originHeading, boolean hasChangedRows, @Nullable ReviewForm form) {}

  /** {@code pageFields} is null for a role that may not review. */
  static PendingCards readCards(
      FdRepairClient client,
      PassLog log,
      List<DecisionRecord> decisions,
      @Nullable List<ReviewForm.Field> pageFields) {
    if (decisions.isEmpty()) {
      return new PendingCards(List.of(), true);
    }
    Scheduler scheduler = client.getEnvironment().scheduler();
    var summary = new LogSummary(decisions);
    List<Long> ids = Lists.transform(decisions, DecisionRecord::getId);
    runConcurrently(
        scheduler,
        IntStream.range(0, log.table().getShardCount()).boxed().toList(),
        shard -> {
          Iterables.limit(
                  log.table().getRewriteLog().readShard(log.pass(), shard, ids), MAX_LOG_LINES)
              .forEach(summary::addEntry);
          return true;
        });
    var provenance = new Provenance(client, log.table());
    return PassViews.readViews(
        log,
        views ->
            new PendingCards(
                runConcurrently(
                    scheduler,
                    decisions,
                    decision -> {
                      int column = log.rules().get(decision.getRuleIndex()).dependent();
                      DecisionCard card =
                          DecisionCard.createCard(log, views, decision, summary.getRows(decision))
                              .withOrigins(row ->
                                  provenance
                                      .findVersion(
                                          row.key(),
                                          column,
                                          row.dependent(),
                                          Instant.ofEpochMilli(log.pass().getEndTimeMillis()))
                                      .map(version ->
                                          CellView.VersionView.of(version).describeOrigin())
                                      .orElse(""));
                      return new Item(
                          card,
                          log.table().getSchema().getColumnName(column) + " came from",
                          hasChangedRows(log, views, card, column),
                          pageFields == null
                              ? null
                              : ReviewForm.createForm(log, decision, card, pageFields));
                    }),
                views.hasSnapshot()));
  }

  /** Whether a row of {@code card} now has another value in {@code column} than the pass left. */
  private static boolean hasChangedRows(
      PassLog log, PassViews views, DecisionCard card, int column) {
    List<Key> keys = Lists.transform(card.rows(), DecisionCard.RowView::key);
    Map<Key, Row> currentRows = log.table().getAll(keys);
    TableView expected =
        log.pass().getState() == Pass.State.DRY_RUN ? views.before() : views.after();
    return expected.getAll(keys).entrySet().stream()
        .anyMatch(entry -> {
          Row current = currentRows.get(entry.getKey());
          return current == null
              || !Objects.equals(
                  current.values().get(column), entry.getValue().values().get(column));
        });
  }

  /** The tasks wait for other nodes, so there are more of them than cores. */
  @CanIgnoreReturnValue
  private static <T, R> List<R> runConcurrently(
      Scheduler scheduler, List<T> elements, Function<T, R> function) {
    List<R> results = new ArrayList<>();
    for (List<T> batch : Lists.partition(elements, MAX_TASK_COUNT)) {
      results.addAll(
          scheduler.await(
              Futures.collectResults(
                  batch.stream()
                      .map(element ->
                          scheduler.startTask("review-page", () -> function.apply(element)))
                      .toList())));
    }
    return results;
  }
}
