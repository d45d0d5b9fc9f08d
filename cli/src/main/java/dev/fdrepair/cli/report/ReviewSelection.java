package dev.fdrepair.cli.report;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.table.proto.DecisionRecord;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The decisions that a report shows: for each topic, those with the greatest expected damage. */
final class ReviewSelection {
  private static final int DECISIONS_PER_TOPIC = 8;

  /** Bounds the search for the decisions of a rare topic. */
  private static final int MAX_READ_DECISIONS = 1_000_000;

  /** A quantity of a decision, and its total in a pass. */
  enum Topic {
    RISKIEST(
        "Riskiest decisions",
        decision -> decision.getRewrites() > 0 ? 1 : 0,
        PassStatistics::getDecisions),
    WITHHELD(
        "Conflicts left for review",
        decision -> decision.getRewrites() == 0 ? 1 : 0,
        PassStatistics::getWithheldDecisions),
    OVERRULED(
        "Client edits overruled",
        DecisionRecord::getEditsOverruled,
        PassStatistics::getClientEditsRewritten),
    SPREAD(
        "Cells that took another row's edit",
        DecisionRecord::getEditsSpread,
        PassStatistics::getEditsSpread),
    NULLED("Cells set to NULL", DecisionRecord::getCellsNulled, PassStatistics::getCellsNulled);

    final String title;

    @SuppressWarnings("ImmutableEnumChecker") // The functions are stateless.
    final ToLongFunction<DecisionRecord> count;

    @SuppressWarnings("ImmutableEnumChecker")
    final ToLongFunction<PassStatistics> total;

    Topic(
        String title, ToLongFunction<DecisionRecord> count, ToLongFunction<PassStatistics> total) {
      this.title = title;
      this.count = count;
      this.total = total;
    }
  }

  private ReviewSelection() {}

  static ListMultimap<Topic, DecisionRecord> selectDecisions(PassLog log) {
    PassStatistics statistics = log.pass().getStatistics();
    ListMultimap<Topic, DecisionRecord> selected = ArrayListMultimap.create();
    if (statistics.getDecisions() + statistics.getWithheldDecisions() == 0) {
      return selected;
    }
    Map<Topic, Long> remainingCounts = new EnumMap<>(Topic.class);
    Stream.of(Topic.values())
        .forEach(topic -> remainingCounts.put(topic, topic.total.applyAsLong(statistics)));
    Iterator<DecisionRecord> decisions =
        Iterators.limit(
            log.table().getReviewReader().readDecisions(log.pass(), 1).iterator(),
            MAX_READ_DECISIONS);
    while (!remainingCounts.isEmpty() && decisions.hasNext()) {
      DecisionRecord decision = decisions.next();
      remainingCounts.keySet().stream()
          .filter(topic -> topic.count.applyAsLong(decision) > 0)
          .forEach(topic -> selected.put(topic, decision));
      remainingCounts.replaceAll((topic, remaining) ->
          selected.get(topic).size() == DECISIONS_PER_TOPIC
              ? 0
              : remaining - topic.count.applyAsLong(decision));
      remainingCounts.values().removeIf(remaining -> remaining <= 0);
    }
    return selected;
  }
}
