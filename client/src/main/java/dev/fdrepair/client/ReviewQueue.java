package dev.fdrepair.client;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.Resolutions;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.admin.proto.ReviewState;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.rules.Rule;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The decisions of one pass that nobody has reviewed, as of the time at which it was opened.
 * Immutable.
 */
public final class ReviewQueue {
  private final PassLog log;
  private final ReviewState state;
  private final LaterPasses laterPasses;
  private final Set<Long> acceptedIds;
  private final Set<Long> rejectedIds;
  private final Optional<Integer> undo;

  /** By the truncated key that a decision has. */
  private final ListMultimap<List<String>, Resolution> resolutionsByKey;

  private ReviewQueue(PassLog log, ReviewState state, LaterPasses laterPasses) {
    this.laterPasses = laterPasses;
    this.log = log;
    this.state = state;
    acceptedIds = ImmutableSet.copyOf(state.getAcceptedDecisionIdsList());
    rejectedIds =
        ImmutableSet.copyOf(
            Iterables.concat(state.getRejectedDecisionIdsList(), laterPasses.listRejectedIds()));
    undo = laterPasses.findUndo();
    resolutionsByKey =
        Multimaps.index(
            state.getResolutionsList(),
            resolution -> ReviewMessages.encodeKey(Resolutions.decodeKey(resolution)));
  }

  public static ReviewQueue openQueue(FdRepairClient client, PassLog log) {
    TableDescriptor table = log.table().getDescriptor();
    return new ReviewQueue(
        log,
        client
            .getAdminClient()
            .withExpectedTable(ExpectedTable.of(table))
            .getPassClient()
            .getReviewState(table.getName(), log.pass().getNumber()),
        LaterPasses.readPasses(client, log));
  }

  public LaterPasses getLaterPasses() {
    return laterPasses;
  }

  /**
   * Returns the pending decisions with at most {@code maxConfidence}, the greatest expected damage
   * first. They are fetched during the iteration.
   */
  public Iterable<DecisionRecord> readPendingDecisions(double maxConfidence) {
    return Iterables.filter(
        log.table().getReviewReader().readDecisions(log.pass(), maxConfidence), this::isPending);
  }

  /**
   * Whether {@code decision} is neither accepted, rejected nor undone, and its group is not
   * resolved.
   */
  public boolean isPending(DecisionRecord decision) {
    return findReview(decision).isEmpty();
  }

  /** Returns why {@code decision} is not pending, as a phrase such as "is already accepted". */
  public Optional<String> findReview(DecisionRecord decision) {
    return findReversal(decision)
        .or(() ->
            isResolved(decision)
                ? Optional.of("is in a group that is already resolved")
                : acceptedIds.contains(decision.getId())
                    ? Optional.of("is already accepted")
                    : Optional.empty());
  }

  /**
   * Like {@link #findReview}, but only for a review that has taken back the rewrites of {@code
   * decision}.
   */
  public Optional<String> findReversal(DecisionRecord decision) {
    boolean isRejectedByConfidence =
        state.hasRejectedMaxConfidence()
            && decision.getRewrites() > 0
            && decision.getConfidence() <= state.getRejectedMaxConfidence();
    if (isRejectedByConfidence || rejectedIds.contains(decision.getId())) {
      return Optional.of("is already rejected");
    }
    return undo.filter(_ -> decision.getRewrites() > 0)
        .map(number -> "was undone by pass " + number);
  }

  /** A decision that also rewrites other columns of the group still needs a review. */
  private boolean isResolved(DecisionRecord decision) {
    List<Resolution> resolutions = resolutionsByKey.get(decision.getKeyList());
    Rule rule = log.rules().get(decision.getRuleIndex());
    return resolutions.stream().anyMatch(resolution -> Resolutions.matchesRule(resolution, rule))
        && decision.getChosenList().stream()
            .allMatch(cell ->
                resolutions.stream()
                    .anyMatch(resolution ->
                        resolution.getDependent() == cell.getColumn()
                            && resolution.getDeterminantList().equals(rule.determinant())));
  }
}
