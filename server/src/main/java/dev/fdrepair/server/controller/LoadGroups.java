package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import java.util.List;
import java.util.Optional;

/**
 * The transitions by which concurrent loads share one lock and one commit.
 *
 * <p>The first load holds the lock, and is the only operation that the shards begin, prepare and
 * finish. Until it requests its commit, other loads can join it. Each member has its own id, token,
 * table version and decision, and is staged on top of all earlier ones. So the first load's commit
 * includes a prefix of the members, and an abort excludes all later ones.
 */
public final class LoadGroups {
  static final int MAX_MEMBER_COUNT = 63;

  private LoadGroups() {}

  /** Returns the open load that {@code request} can join. */
  public static Optional<OperationRecord> findGroup(Catalog catalog, BeginLoadRequest request) {
    if (!sharesCommit(request)) {
      return Optional.empty();
    }
    return catalog
        .findTable(request.getTable())
        .filter(table -> table.getLockOperationId() != 0)
        .filter(table -> table.getTable().getTableId() == request.getTableId())
        .map(table -> catalog.getOperation(table.getLockOperationId()))
        .filter(first -> first.getSharesCommit() && !first.getCommitRequested())
        .filter(first -> first.getMemberOperationIdsCount() < MAX_MEMBER_COUNT)
        .filter(first -> canFollow(first, request))
        .filter(first ->
            listMembers(catalog, first).stream().allMatch(member -> canFollow(member, request)));
  }

  /** Returns the members of the open operation {@code first}, in the order of their versions. */
  public static List<OperationRecord> listMembers(Catalog catalog, OperationRecord first) {
    return first.getMemberOperationIdsList().stream().map(catalog::getOperation).toList();
  }

  public static DecideOperation.Builder createExclusion(long memberId) {
    return DecideOperation.newBuilder()
        .setOperationId(memberId)
        .setOutcome(Outcome.ABORTED)
        .setAbortReason("the load was excluded from the commit of concurrent loads")
        .setRetryable(true)
        .setIsExclusion(true);
  }

  static boolean sharesCommit(BeginLoadRequest request) {
    return request.getSharesCommit()
        && !request.hasSchema()
        && request.getAddedColumnsCount() == 0
        && request.getRequiredVersion() == 0;
  }

  static Catalog addMember(Catalog catalog, OperationRecord first, OperationRecord.Builder member) {
    long memberId = catalog.state().getPosition();
    member
        .setId(memberId)
        .setFirstOperationId(first.getId())
        .setStartTimeMillis(first.getStartTimeMillis())
        .setTable(
            first.getTable().toBuilder()
                .setVersion(
                    first.getTable().getVersion() + first.getMemberOperationIdsCount() + 1));
    return catalog
        .withOperation(first.toBuilder().addMemberOperationIds(memberId).build())
        .withOperation(member.build());
  }

  /** Records the aborted {@code member}, and excludes the later ones. The table is unchanged. */
  static Catalog abortMember(Catalog catalog, OperationRecord member) {
    Catalog result = LoadQueue.addExcludedLoad(catalog.withOperation(member), member);
    return catalog.getOperation(member.getFirstOperationId()).getMemberOperationIdsList().stream()
        .filter(id -> id > member.getId())
        .findFirst()
        .map(
            nextId -> OperationTransitions.decideOperation(result, createExclusion(nextId).build()))
        .orElse(result);
  }

  /** Decides the members of {@code firstId}, directly after its own decision. */
  static Catalog decideMembers(Catalog catalog, long firstId) {
    OperationRecord first = catalog.getOperation(firstId);
    OperationDecision.Builder decision = first.getDecision().toBuilder();
    Catalog result = catalog;
    for (long memberId : first.getMemberOperationIdsList()) {
      OperationRecord member = result.getOperation(memberId);
      DecideOperation.Builder command = createExclusion(memberId);
      if (decision.getOutcome() == Outcome.COMMITTED
          && member.getCommitRequested()
          && !member.hasDecision()) {
        decision.addMemberOperationIds(memberId);
        command =
            DecideOperation.newBuilder()
                .setOperationId(memberId)
                .setOutcome(Outcome.COMMITTED)
                .setLogicalTime(decision.getLogicalTime() + decision.getMemberOperationIdsCount());
      }
      result = OperationTransitions.decideOperation(result, command.build());
    }
    return result.withOperation(first.toBuilder().setDecision(decision).build());
  }

  static Catalog closeMembers(Catalog catalog, OperationRecord first) {
    Catalog result = catalog;
    for (OperationRecord member : listMembers(catalog, first)) {
      result =
          result.withOperation(
              member.toBuilder().setClosePosition(catalog.state().getPosition()).build());
    }
    return result;
  }

  /** A load with the same load id must see the history after the other's decision. */
  private static boolean canFollow(OperationRecord earlier, BeginLoadRequest request) {
    return !earlier.hasDecision()
        && (request.getLoadId().isEmpty() || !request.getLoadId().equals(earlier.getLoadId()));
  }
}
