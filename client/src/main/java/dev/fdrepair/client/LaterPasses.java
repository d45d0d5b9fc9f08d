package dev.fdrepair.client;

import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What the {@code passes} after {@code pass} have done to its decisions. Immutable. */
public record LaterPasses(Pass pass, List<Pass> passes) {
  /** Reads the recent passes of the table of {@code log}. */
  public static LaterPasses readPasses(FdRepairClient client, PassLog log) {
    TableDescriptor table = log.table().getDescriptor();
    return new LaterPasses(
        log.pass(),
        client
            .getAdminClient()
            .withExpectedTable(ExpectedTable.of(table))
            .getPassClient()
            .listPasses(table.getName())
            .getPassesList()
            .stream()
            .filter(other -> other.getNumber() > log.pass().getNumber())
            .toList());
  }

  /** Returns the number of the pass that has undone this one. */
  public Optional<Integer> findUndo() {
    return findPass(
        other -> isCommitted(other, PassKind.UNDO) && other.getUndonePass() == pass.getNumber());
  }

  /**
   * Returns the ids that were rejected since, also in other passes that have the same decisions. A
   * reject in another pass that restored no cell, as in a dry run, leaves committed rewrites
   * standing.
   */
  List<Long> listRejectedIds() {
    return passes.stream()
        .filter(other -> isCommitted(other, PassKind.REJECT))
        .filter(reject ->
            pass.getState() != Pass.State.COMMITTED
                || reject.getUndonePass() == pass.getNumber()
                || reject.getStatistics().getRewrites() > 0)
        .flatMap(other -> other.getReviewedDecisionIdsList().stream())
        .toList();
  }

  /** Returns the number of the latest repair with rewrites that takes the place of this dry run. */
  public Optional<Integer> findSuccessor() {
    return findPass(other ->
        pass.getState() == Pass.State.DRY_RUN
            && isCommitted(other, PassKind.REPAIR)
            && other.getStatistics().getRewrites() > 0);
  }

  /**
   * Returns the number of the latest dry run after this one, which a reject in this one would
   * outdate.
   */
  public Optional<Integer> findNewerDryRun() {
    return findPass(other ->
        pass.getState() == Pass.State.DRY_RUN
            && other.getState() == Pass.State.DRY_RUN
            && !other.getOptions().hasTrialRules());
  }

  private static boolean isCommitted(Pass other, PassKind kind) {
    return other.getState() == Pass.State.COMMITTED && PassKind.of(other) == kind;
  }

  private Optional<Integer> findPass(Predicate<Pass> filter) {
    return passes.reversed().stream().filter(filter).map(Pass::getNumber).findFirst();
  }
}
