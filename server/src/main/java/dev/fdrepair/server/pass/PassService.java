package dev.fdrepair.server.pass;

import com.google.protobuf.Empty;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.AcceptRequest;
import dev.fdrepair.client.admin.proto.ListPassesRequest;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassList;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassRequest;
import dev.fdrepair.client.admin.proto.ReviewState;
import dev.fdrepair.client.admin.proto.ScheduleRequest;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.PassArchive;
import dev.fdrepair.server.controller.PassHistory;
import dev.fdrepair.server.controller.TrialRules;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.operation.OperationCoordinator;
import dev.fdrepair.server.operation.OperationService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Serves the requests that start, observe, abort, schedule and delete passes. */
public final class PassService {
  /** How long a client waits for the final statistics while a shard cannot apply the decision. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private static final int PAGE_BYTES = 1 << 20;

  private final Scheduler scheduler;
  private final Controller controller;
  private final OperationCoordinator coordinator;
  private final ReviewPlanner reviews;

  public PassService(
      Scheduler scheduler,
      Controller controller,
      OperationCoordinator coordinator,
      FdRepairClient client) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.coordinator = coordinator;
    this.reviews = new ReviewPlanner(client);
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(AdminMethods.START_PASS, this::startPass);
    dispatcher.register(AdminMethods.AWAIT_PASS, this::awaitPass);
    dispatcher.register(AdminMethods.ABORT_PASS, this::abortPass);
    dispatcher.register(AdminMethods.SET_SCHEDULE, this::setSchedule);
    dispatcher.register(AdminMethods.DELETE_PASSES, this::deletePasses);
    dispatcher.register(AdminMethods.ACCEPT_DECISIONS, this::acceptDecisions);
    dispatcher.register(
        AdminMethods.GET_REVIEW_STATE,
        request ->
            controller.readPasses(
                request.getTable(),
                request.getTableId(),
                passes -> readReviewState(passes, request.getPass())));
    dispatcher.register(
        AdminMethods.GET_PASS,
        request ->
            controller.readPasses(
                request.getTable(),
                request.getTableId(),
                passes -> addProgress(passes.getPass(request.getPass()), passes.getTable())));
    dispatcher.register(
        AdminMethods.LIST_PASSES,
        request ->
            controller.readPasses(
                request.getTable(), request.getTableId(), passes -> listPasses(passes, request)));
  }

  private CompletableFuture<PassRequest> startPass(StartPassRequest request) {
    EngineOptions.validateOptions(request.getRepair());
    if (request.getRepair().hasTrialRules()) {
      return controller
          .readCatalog()
          .thenCompose(
              catalog -> scheduler.startTask("parse-rules", () -> planTrial(catalog, request)))
          .thenCompose(this::executeStart);
    }
    return request.hasReview()
        ? controller
            .readCatalog()
            .thenCompose(catalog -> planReview(catalog, request))
            .thenCompose(this::executeStart)
        : executeStart(request);
  }

  /** No baseline and no retained index is of the trial rules, so the pass is full. */
  private static StartPassRequest planTrial(Catalog catalog, StartPassRequest request) {
    PassOptions options = request.getRepair();
    if (!options.getDryRun()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "only a dry run can try rules; set them with `rules set` to repair the table");
    }
    TrialRules.checkRules(
        catalog,
        catalog.getTable(request.getTable(), request.getTableId()).getTable(),
        options.getTrialRules());
    return request.toBuilder().setRepair(options.toBuilder().setFull(true)).build();
  }

  /** The retry of a request that has started is not validated again, as its ids may be gone. */
  private CompletableFuture<StartPassRequest> planReview(
      Catalog catalog, StartPassRequest request) {
    return catalog.findOperationByRequest(request.getRequestId()).isPresent()
        ? CompletableFuture.completedFuture(request)
        : scheduler.startTask(
            "plan-review",
            () ->
                request.toBuilder()
                    .setReview(reviews.planReview(request.getTable(), request.getReview()))
                    .build());
  }

  private CompletableFuture<PassRequest> executeStart(StartPassRequest request) {
    CatalogCommand.Builder command = CatalogCommand.newBuilder().setStartPass(request);
    int number =
        switch (request.getActionCase()) {
          case APPLY_PASS -> request.getApplyPass();
          case UNDO_PASS -> request.getUndoPass();
          case REVIEW -> request.getReview().getPass();
          case REPAIR, ACTION_NOT_SET -> 0;
        };
    CompletableFuture<CatalogCommand.Builder> resolved =
        number == 0
            ? CompletableFuture.completedFuture(command)
            : controller.readPasses(
                request.getTable(),
                request.getTableId(),
                passes -> command.setReferencedPass(passes.getPass(number)));
    return resolved
        .thenCompose(start -> controller.executeWhenUnlocked(request.getTable(), start))
        .thenApply(catalog -> catalog.findOperationByRequest(request.getRequestId()).orElseThrow())
        .thenApply(operation ->
            PassRequest.newBuilder()
                .setTable(request.getTable())
                .setPass(operation.getPassNumber())
                .build());
  }

  private CompletableFuture<Empty> acceptDecisions(AcceptRequest request) {
    return controller
        .readCatalog()
        .thenCompose(_ ->
            scheduler.startTask(
                "check-acceptance",
                () -> {
                  reviews.checkAcceptance(request);
                  return CatalogCommand.newBuilder().setAcceptDecisions(request);
                }))
        .thenCompose(controller::executeCommand)
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private static ReviewState readReviewState(PassArchive passes, int number) {
    ReviewState.Builder state =
        ReviewState.newBuilder().addAllResolutions(passes.getTable().getResolutionsList());
    if (number <= 0) {
      return state.build();
    }
    passes
        .streamPasses(number)
        .filter(pass -> pass.getUndonePass() == number && pass.getState() == Pass.State.COMMITTED)
        .forEach(pass -> {
          state.addAllRejectedDecisionIds(pass.getReviewedDecisionIdsList());
          if (pass.hasRejectedMaxConfidence()) {
            state.setRejectedMaxConfidence(
                Math.max(state.getRejectedMaxConfidence(), pass.getRejectedMaxConfidence()));
          }
        });
    return state.addAllAcceptedDecisionIds(passes.getTable().getAcceptedDecisionIdsList()).build();
  }

  private CompletableFuture<Pass> awaitPass(PassRequest request) {
    return controller
        .pollCatalog(catalog -> hasEnded(catalog, request))
        .thenCompose(catalog -> {
          if (hasEnded(catalog, request)) {
            return controller.readPasses(
                request.getTable(),
                request.getTableId(),
                passes -> passes.getPass(request.getPass()));
          }
          TableRecord table = catalog.getTable(request.getTable());
          Pass pass = new PassHistory(table).getPass(request.getPass());
          return CompletableFuture.completedFuture(
              addProgress(pass.toBuilder().setState(Pass.State.RUNNING).build(), table));
        });
  }

  private CompletableFuture<Empty> abortPass(PassRequest request) {
    return controller
        .readCatalog()
        .thenCompose(catalog ->
            findOpenOperation(catalog, request)
                .filter(operation -> operation.getId() <= request.getKnownPosition())
                .map(operation ->
                    OperationService.createAbortCommand(
                        operation.getId(), "an operator aborted the pass"))
                .map(controller::executeCommand)
                .orElse(CompletableFuture.completedFuture(catalog)))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Empty> setSchedule(ScheduleRequest request) {
    return controller
        .executeCommand(CatalogCommand.newBuilder().setSetSchedule(request))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  /** The requested pass may have expired, so the command names the first one that remains. */
  private CompletableFuture<Empty> deletePasses(PassRequest request) {
    return controller
        .readPasses(
            request.getTable(),
            request.getTableId(),
            passes -> {
              Pass pass =
                  passes
                      .streamPasses(request.getPass())
                      .findFirst()
                      .orElseGet(() -> passes.getPass(request.getPass()));
              return CatalogCommand.newBuilder()
                  .setDeletePasses(request.toBuilder().setPass(pass.getNumber()))
                  .setReferencedPass(pass)
                  .putAllUndoneRulesVersions(passes.findUndoneRulesVersions(pass.getNumber()));
            })
        .thenCompose(command -> controller.executeWhenUnlocked(request.getTable(), command))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private PassList listPasses(PassArchive archive, ListPassesRequest request) {
    TableRecord table = archive.getTable();
    var list = PassList.newBuilder().setScheduleIntervalMillis(table.getScheduleIntervalMillis());
    new PassHistory(table).findLastCommittedRepair().ifPresent(list::setLastCommittedRepair);
    List<Pass> passes = table.getPassesList();
    if (request.getOperationIdsCount() > 0) {
      RowLimits.checkLimit(
          "the number of operation ids", request.getOperationIdsCount(), PassClient.PAGE_SIZE);
      passes = archive.findPasses(Set.copyOf(request.getOperationIdsList()));
    } else if (request.getFirstPass() > 0) {
      passes =
          readPage(
              request.getRecentOnly()
                  ? archive.streamRecentPasses(request.getFirstPass())
                  : archive.streamPasses(request.getFirstPass()));
      if (!passes.isEmpty() && passes.getLast().getNumber() < table.getLastPassNumber()) {
        list.setNextPass(passes.getLast().getNumber() + 1);
      }
    }
    passes.forEach(pass -> list.addPasses(addProgress(pass, table)));
    return list.build();
  }

  private static List<Pass> readPage(Stream<Pass> passes) {
    List<Pass> page = new ArrayList<>();
    long byteCount = 0;
    Iterator<Pass> iterator = passes.iterator();
    while (page.size() < PassClient.PAGE_SIZE && byteCount < PAGE_BYTES && iterator.hasNext()) {
      page.add(iterator.next());
      byteCount += page.getLast().getSerializedSize();
    }
    return page;
  }

  private Pass addProgress(Pass pass, TableRecord table) {
    if (table.containsUndoneRulesVersions(pass.getNumber())) {
      return pass.toBuilder()
          .setUndoneRulesVersion(table.getUndoneRulesVersionsOrThrow(pass.getNumber()))
          .build();
    }
    if (pass.getState() != Pass.State.RUNNING) {
      return pass;
    }
    return pass.toBuilder()
        .setPhase(coordinator.getProgress(table.getLockOperationId()).getLabel())
        .setSeconds(PassHistory.getElapsedSeconds(pass, scheduler.getCurrentTimeMillis()))
        .build();
  }

  private boolean hasEnded(Catalog catalog, PassRequest request) {
    return findOpenOperation(catalog, request)
        .map(OperationRecord::getDecision)
        .map(this::isReportable)
        .orElse(true);
  }

  /** Whether a client learns of {@code decision} before every shard has applied it. */
  private boolean isReportable(OperationDecision decision) {
    return switch (decision.getOutcome()) {
      case UNDECIDED, UNRECOGNIZED -> false;
      case ABORTED -> true;
      case COMMITTED, DRY_RUN ->
          Math.abs(scheduler.getCurrentTimeMillis() - decision.getTimeMillis())
              > CLOSE_TIMEOUT.toMillis();
    };
  }

  private static Optional<OperationRecord> findOpenOperation(Catalog catalog, PassRequest request) {
    return Optional.of(
            catalog.getTable(request.getTable(), request.getTableId()).getLockOperationId())
        .filter(operationId -> operationId != 0)
        .map(catalog::getOperation)
        .filter(
            operation -> request.getPass() > 0 && operation.getPassNumber() == request.getPass());
  }
}
