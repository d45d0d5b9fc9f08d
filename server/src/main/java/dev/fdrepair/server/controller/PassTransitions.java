package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassRequest;
import dev.fdrepair.client.admin.proto.ScheduleRequest;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.server.controller.proto.ArchivePasses;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The commands that start, schedule and delete passes. */
final class PassTransitions {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofHours(2);

  /** The limit of timeouts and schedule intervals, which keeps nanosecond arithmetic in range. */
  private static final Duration MAX_DURATION = Duration.ofDays(3_650);

  private PassTransitions() {}

  /** Runs {@code transition} with {@code pass} in the catalog, unless the pass has been deleted. */
  static Catalog runWithReferencedPass(
      Catalog catalog, String tableName, Pass pass, UnaryOperator<Catalog> transition) {
    // Operation ids are log positions, so the passes of a dropped table precede its successor.
    Optional<PassHistory> history =
        catalog
            .findTable(tableName)
            .filter(table ->
                pass.getOperationId()
                    >= Math.max(getCreationPosition(table), table.getOldestLoggedOperationId()))
            .map(PassHistory::new)
            .filter(passes -> !passes.hasPass(pass.getNumber()));
    if (history.isEmpty()) {
      return transition.apply(catalog);
    }
    Pass archivedPass = pass.toBuilder().setSnapshotRetained(false).build();
    Catalog changed = transition.apply(catalog.withTable(history.get().insertPass(archivedPass)));
    return changed.withTable(
        new PassHistory(changed.getTable(tableName))
            .removePasses(number -> number == pass.getNumber())
            .build());
  }

  static Catalog startPass(Catalog catalog, CatalogCommand command) {
    StartPassRequest request = command.getStartPass();
    if (catalog.findOperationByRequest(request.getRequestId()).isPresent()) {
      return catalog;
    }
    if (request.hasKnownPosition()) {
      RecentRequests.checkOperationNotEvicted(catalog, request.getKnownPosition());
    }
    TableRecord table = catalog.getTable(request.getTable(), request.getTableId());
    catalog.checkUnlocked(table);
    if (request.hasUndoPass() && !command.hasReferencedPass()) {
      // Release 0.2.0 rejected such a command without a snapshot, so its replay must too.
      var _ = new PassHistory(table).getRetainedPass(request.getUndoPass());
    }
    return switch (request.getActionCase()) {
      case REPAIR -> startRepair(catalog, request, Pass.newBuilder());
      case APPLY_PASS -> startApply(catalog, table, request);
      case UNDO_PASS -> startUndo(catalog, table, request);
      case REVIEW -> ReviewTransitions.startReview(catalog, table, request);
      case ACTION_NOT_SET ->
          throw new FdRepairException(ErrorCode.INVALID_INPUT, "the pass request has no action");
    };
  }

  static Catalog startScheduledPass(Catalog catalog, StartPassRequest request) {
    checkPrecondition(
        catalog.getTable(request.getTable()).getScheduleIntervalMillis() > 0,
        "the table's schedule is off");
    return startRepair(catalog, request, Pass.newBuilder().setScheduled(true));
  }

  static Catalog setSchedule(Catalog catalog, ScheduleRequest request) {
    TableRecord table = catalog.getTable(request.getTable(), request.getTableId());
    if (RecentRequests.isDuplicate(table, request.getRequestId())) {
      return catalog;
    }
    if (request.hasKnownPosition()) {
      RecentRequests.checkSettingNotEvicted(table, request.getKnownPosition());
    }
    if (request.getIntervalMillis() != 0) {
      checkDuration("the schedule's interval", request.getIntervalMillis());
      new PassHistory(table).checkRulesExist();
    }
    return catalog.withTable(
        RecentRequests.recordRequest(catalog, table, request.getRequestId())
            .setScheduleIntervalMillis(request.getIntervalMillis())
            .build());
  }

  static Catalog deletePasses(Catalog catalog, CatalogCommand command) {
    PassRequest request = command.getDeletePasses();
    TableRecord table = catalog.getTable(request.getTable(), request.getTableId());
    catalog.checkUnlocked(table);
    TableRecord.Builder changed =
        new PassHistory(table).deletePassesBefore(request.getPass()).toBuilder();
    if (catalog.isLegacyReplay()) {
      changed.clearDeletedRepair();
    }
    return catalog.withTable(
        changed.putAllUndoneRulesVersions(command.getUndoneRulesVersionsMap()).build());
  }

  static Catalog archivePasses(Catalog catalog, ArchivePasses change) {
    TableRecord table = catalog.getTable(change.getTable(), change.getTableId());
    checkPrecondition(
        table.getRedactionCount() == change.getRedactionCount()
            && table.getPassArchive().equals(change.getOldArchive())
            && table.getExpiringPassArchive().equals(change.getOldExpiringArchive()),
        "another leader or a purge has replaced the table's pass archive");
    Set<Integer> numbers = Set.copyOf(change.getPassNumbersList());
    return catalog.withTable(
        new PassHistory(table)
            .removePasses(numbers::contains)
            .setPassArchive(change.getNewArchive())
            .setExpiringPassArchive(change.getNewExpiringArchive())
            .setFirstRecentPass(change.getFirstRecentPass())
            .build());
  }

  private static Catalog startRepair(Catalog catalog, StartPassRequest request, Pass.Builder pass) {
    TableRecord table = catalog.getTable(request.getTable());
    if (!request.getRepair().hasTrialRules()) {
      new PassHistory(table).checkRulesExist();
    }
    pass.setOptions(resolveOptions(request.getRepair()));
    return openNewPass(catalog, table, pass, createOperation(OperationKind.REPAIR, request));
  }

  private static Catalog startApply(Catalog catalog, TableRecord table, StartPassRequest request) {
    var history = new PassHistory(table);
    int number = request.getApplyPass();
    checkPrecondition(
        history.getPass(number).getState() == Pass.State.DRY_RUN,
        "pass " + number + " is not a dry run, or has already been applied");
    checkPrecondition(
        !history.getPass(number).hasLoadUndo(),
        "pass " + number + " is the dry run of an undo; repeat that without --dry-run");
    TrialRules.checkNotTrial(history.getPass(number));
    Pass dryRun = history.getRetainedPass(number);
    checkPrecondition(
        dryRun.getRulesVersion() == table.getTable().getRulesVersion(),
        "the rules have changed since dry run " + number);
    checkPrecondition(
        dryRun.getBaseVersion() == table.getTable().getVersion(),
        "a load, a pass or an undo has committed since dry run " + number);
    List<String> limitViolations = dryRun.getStatistics().getLimitViolationsList();
    checkPrecondition(limitViolations.isEmpty(), String.join("; ", limitViolations));
    Pass.Builder pass =
        dryRun.toBuilder()
            .setState(Pass.State.RUNNING)
            .setStartTimeMillis(catalog.state().getTimeMillis())
            .clearAbortReason();
    return OperationTransitions.openOperation(
        catalog,
        history.replacePass(pass),
        createOperation(OperationKind.APPLY, request)
            .setPassNumber(number)
            .setSourceOperationId(dryRun.getOperationId()));
  }

  private static Catalog startUndo(Catalog catalog, TableRecord table, StartPassRequest request) {
    var history = new PassHistory(table);
    int number = request.getUndoPass();
    Pass undone = history.getPass(number);
    checkPrecondition(
        undone.getState() == Pass.State.COMMITTED
            && (undone.getKind() == OperationKind.REPAIR || undone.hasResolution()),
        "pass " + number + " is not a committed repair or resolve");
    // The next scheduled pass would repeat a repair, but not a resolve.
    TableRecord unscheduled =
        undone.hasResolution() ? table : table.toBuilder().clearScheduleIntervalMillis().build();
    Pass.Builder pass =
        Pass.newBuilder()
            .setOptions(resolveOptions(PassOptions.getDefaultInstance()))
            .setUndonePass(number)
            .setScheduleDisabled(
                table.getScheduleIntervalMillis() != unscheduled.getScheduleIntervalMillis());
    return openNewPass(
        catalog,
        unscheduled,
        pass,
        createOperation(OperationKind.UNDO, request).setSourceOperationId(undone.getOperationId()));
  }

  static Catalog openNewPass(
      Catalog catalog, TableRecord table, Pass.Builder pass, OperationRecord.Builder operation) {
    pass.setOperationId(catalog.state().getPosition())
        .setSnapshotTimeMillis(catalog.isLegacyReplay() ? 0 : catalog.state().getTimeMillis())
        .setKind(operation.getKind())
        .setRulesVersion(pass.getOptions().hasTrialRules() ? 0 : table.getTable().getRulesVersion())
        .setBaseVersion(table.getTable().getVersion())
        .setStartTimeMillis(catalog.state().getTimeMillis());
    var history = new PassHistory(table);
    if (pass.getUndonePass() != 0) {
      pass.setUndoneRulesVersion(history.getPass(pass.getUndonePass()).getRulesVersion());
    }
    TableRecord changed = history.appendPass(pass);
    if (pass.getScheduled() && !catalog.isLegacyReplay()) {
      changed = changed.toBuilder().setScheduledStartMillis(pass.getStartTimeMillis()).build();
    }
    return OperationTransitions.openOperation(
        catalog,
        changed,
        operation.setPassNumber(changed.getLastPassNumber()).setScheduled(pass.getScheduled()));
  }

  static OperationRecord.Builder createOperation(OperationKind kind, StartPassRequest request) {
    return OperationRecord.newBuilder().setKind(kind).setRequestId(request.getRequestId());
  }

  /** Fills in the defaults and validates the result. */
  static PassOptions resolveOptions(PassOptions requested) {
    PassOptions options =
        PassOptions.newBuilder()
            .setMaxRewriteShare(RepairOptions.DEFAULT_MAX_REWRITE_SHARE)
            .setTimeoutMillis(DEFAULT_TIMEOUT.toMillis())
            .mergeFrom(requested)
            .build();
    checkDuration("the pass's timeout", options.getTimeoutMillis());
    double share = options.getMaxRewriteShare();
    if (Double.isNaN(share) || share < 0 || share > 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the maximum rewrite share must be from 0 to 1, but is " + share);
    }
    return options;
  }

  private static void checkDuration(String name, long millis) {
    if (millis <= 0 || millis > MAX_DURATION.toMillis()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "%s must be from 1 ms to %d days, but is %d ms"
              .formatted(name, MAX_DURATION.toDays(), millis));
    }
  }

  static void checkPrecondition(boolean condition, String message) {
    if (!condition) {
      throw new FdRepairException(ErrorCode.FAILED_PRECONDITION, message);
    }
  }

  static long getCreationPosition(TableRecord table) {
    return table.hasCreationPosition()
        ? table.getCreationPosition()
        : table.getTable().getTableId();
  }
}
