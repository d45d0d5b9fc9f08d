package dev.fdrepair.server.controller;

import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.server.controller.proto.BackupJob;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.List;

/**
 * Decides the operations of a backup or a restore, one per table, with one command. Every shard of
 * every table is then prepared, so a transaction over several tables lies on one side of all cuts,
 * and a restore creates all of its tables or none.
 */
public final class JointDecisions {
  private JointDecisions() {}

  /** Returns the running job's undecided operations. */
  public static List<OperationRecord> listMembers(Catalog catalog) {
    return catalog.listOpenOperations().stream()
        .filter(operation -> operation.getIsJoint() && !operation.hasDecision())
        .toList();
  }

  /** Returns the tables whose lock the running backup has yet to take. */
  public static List<TableRecord> listMissingTables(Catalog catalog) {
    return catalog.listTables().stream().filter(table -> !hasMember(catalog, table)).toList();
  }

  /** Whether the running job needs no further operation, so that its operations may prepare. */
  public static boolean isComplete(Catalog catalog) {
    BackupJob job = catalog.state().getBackup().getRunningJob();
    return job.getRequest().hasBackup()
        ? catalog.state().getTablesMap().values().stream()
            .allMatch(table -> table.getTable().getVersion() == 0 || hasMember(catalog, table))
        : job.getCommitRequested();
  }

  /** An abort applies to all members. A commit does too, but only once it is the last one's. */
  static Catalog decideMember(Catalog catalog, OperationRecord member, DecideOperation command) {
    if (command.getOutcome() != Outcome.COMMITTED) {
      return abortMembers(catalog, command.getAbortReason());
    }
    Catalog prepared = OperationTransitions.requestCommit(catalog, member.getId());
    List<OperationRecord> members = listMembers(prepared);
    if (!members.stream().allMatch(OperationRecord::getCommitRequested) || !isComplete(prepared)) {
      return prepared;
    }
    return BackupTransitions.updateState(
        decideMembers(prepared, command),
        next -> next.getRunningJobBuilder().setCommittedTableCount(members.size()));
  }

  static Catalog abortMembers(Catalog catalog, String reason) {
    var abort = DecideOperation.newBuilder().setOutcome(Outcome.ABORTED).setAbortReason(reason);
    return BackupTransitions.updateState(
        decideMembers(catalog, abort.build()),
        next -> next.getRunningJobBuilder().setAbortReason(reason));
  }

  private static Catalog decideMembers(Catalog catalog, DecideOperation command) {
    Catalog decided = catalog;
    for (OperationRecord member : listMembers(catalog)) {
      decided = OperationTransitions.recordDecision(decided, member, command);
    }
    return decided;
  }

  private static boolean hasMember(Catalog catalog, TableRecord table) {
    if (table.getLockOperationId() == 0) {
      return false;
    }
    OperationRecord holder = catalog.getOperation(table.getLockOperationId());
    return holder.getIsJoint() && !holder.hasDecision();
  }
}
