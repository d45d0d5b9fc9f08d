package dev.fdrepair.server.operation;

import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.MemberTokens;
import dev.fdrepair.client.admin.proto.AbortLoadRequest;
import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.client.admin.proto.CreateTableRequest;
import dev.fdrepair.client.admin.proto.DropTableRequest;
import dev.fdrepair.client.admin.proto.LoadHandle;
import dev.fdrepair.client.admin.proto.LoadMembership;
import dev.fdrepair.client.admin.proto.OperationStatus;
import dev.fdrepair.client.admin.proto.PurgeRowRequest;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.proto.CommitLoadRequest;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.LoadGroups;
import dev.fdrepair.server.controller.ReferenceChecks;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** Serves the requests that create, load and drop tables. */
public final class OperationService {
  private final Controller controller;
  private final OperationCoordinator coordinator;

  public OperationService(Controller controller, OperationCoordinator coordinator) {
    this.controller = controller;
    this.coordinator = coordinator;
  }

  /** Returns the command that aborts an operation at a client's request, unless it is decided. */
  public static CatalogCommand.Builder createAbortCommand(long operationId, String reason) {
    return CatalogCommand.newBuilder()
        .setDecide(
            DecideOperation.newBuilder()
                .setOperationId(operationId)
                .setOutcome(Outcome.ABORTED)
                .setAbortReason(reason)
                .setRetryable(true));
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(AdminMethods.CREATE_TABLE, this::createTable);
    dispatcher.register(AdminMethods.DROP_TABLE, this::dropTable);
    dispatcher.register(AdminMethods.PURGE_ROW, this::purgeRow);
    dispatcher.register(AdminMethods.BEGIN_FIRST_LOAD, this::beginLoad);
    dispatcher.register(
        AdminMethods.BEGIN_LOAD,
        request -> beginLoad(request.toBuilder().clearSchema().clearAddedColumns().build()));
    dispatcher.register(AdminMethods.RENEW_LOAD, this::renewLoad);
    dispatcher.register(AdminMethods.COMMIT_LOAD, this::commitLoad);
    dispatcher.register(AdminMethods.ABORT_LOAD, this::abortLoad);
    dispatcher.register(
        AdminMethods.AWAIT_LOAD_BEGIN,
        id ->
            pollOperation(
                id,
                (catalog, operation) -> operation.hasDecision() || hasBegun(catalog, operation)));
    dispatcher.register(
        AdminMethods.AWAIT_OPERATION,
        id -> pollOperation(id, (_, operation) -> operation.hasClosePosition()));
  }

  private CompletableFuture<OperationId> createTable(CreateTableRequest request) {
    return openOperation(
        request.getTable(),
        request.getRequestId(),
        CatalogCommand.newBuilder().setCreateTable(request));
  }

  private CompletableFuture<OperationId> dropTable(DropTableRequest request) {
    return openOperation(
        request.getTable(),
        request.getRequestId(),
        CatalogCommand.newBuilder().setBeginDrop(request));
  }

  private CompletableFuture<OperationId> purgeRow(PurgeRowRequest request) {
    return openOperation(
        request.getTable(),
        request.getRequestId(),
        CatalogCommand.newBuilder().setBeginPurge(request));
  }

  private CompletableFuture<OperationId> beginLoad(BeginLoadRequest request) {
    LoadRequest.checkLoadId(request.getLoadId());
    CatalogCommand.Builder command = CatalogCommand.newBuilder().setBeginLoad(request);
    if (request.getAddedColumnsCount() == 0) {
      return openOperation(request.getTable(), request.getRequestId(), command);
    }
    return controller
        .readCatalog()
        .thenCompose(catalog -> {
          ReferenceChecks.checkAddedColumns(
              catalog, request.getTable(), request.getAddedColumnsList());
          return openOperation(request.getTable(), request.getRequestId(), command);
        });
  }

  private CompletableFuture<OperationId> openOperation(
      String table, long requestId, CatalogCommand.Builder command) {
    return controller
        .executeWhenUnlocked(table, command.setUsesRandomTableId(true))
        .thenApply(catalog -> catalog.findOperationByRequest(requestId).orElseThrow())
        .thenApply(operation -> OperationId.newBuilder().setId(operation.getId()).build());
  }

  private CompletableFuture<Empty> renewLoad(LoadHandle load) {
    return readCatalogWithLoad(load.getOperationId(), load.getLoadToken())
        .thenApply(catalog -> renewLease(catalog, load.getOperationId()));
  }

  private CompletableFuture<Empty> commitLoad(CommitLoadRequest load) {
    LoadRequest.checkLoadId(load.getRecord().getLoadId());
    return readCatalogWithLoad(load.getOperationId(), load.getLoadToken())
        .thenCompose(
            _ -> controller.executeCommand(CatalogCommand.newBuilder().setCommitLoad(load)))
        .thenApply(catalog -> renewLease(catalog, load.getOperationId()));
  }

  private Empty renewLease(Catalog catalog, long operationId) {
    coordinator.renewLoadLease(catalog, operationId);
    // A member learns of its exclusion only when it has sent its rows.
    controller
        .getLeadership()
        .getLockWaiters()
        .renewTicket(catalog.getOperation(operationId).getQueueEntry().getTicket());
    return Empty.getDefaultInstance();
  }

  private CompletableFuture<Empty> abortLoad(AbortLoadRequest request) {
    return readCatalogWithLoad(request.getOperationId(), request.getLoadToken())
        .thenCompose(catalog -> {
          if (request.getIsFinal()) {
            controller
                .getLeadership()
                .getLockWaiters()
                .cancelTicket(
                    catalog.getOperation(request.getOperationId()).getQueueEntry().getTicket());
          }
          return controller.executeCommand(
              request.getIsExclusion()
                  ? CatalogCommand.newBuilder()
                      .setDecide(LoadGroups.createExclusion(request.getOperationId()))
                  : createAbortCommand(request.getOperationId(), request.getReason()));
        })
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  /** The writer role may end its own loads, but no other operation. */
  private CompletableFuture<Catalog> readCatalogWithLoad(long operationId, long loadToken) {
    return controller
        .readCatalog()
        .thenApply(catalog -> {
          if (catalog.getOperation(operationId).getKind() != OperationKind.LOAD) {
            throw new FdRepairException(
                ErrorCode.INVALID_INPUT, "operation " + operationId + " is not a load");
          }
          if (catalog.getOperation(operationId).getLoadToken() != loadToken) {
            throw new FdRepairException(
                ErrorCode.PERMISSION_DENIED,
                "operation " + operationId + " is the load of another client");
          }
          return catalog;
        });
  }

  private CompletableFuture<OperationStatus> pollOperation(
      OperationId id, BiPredicate<Catalog, OperationRecord> condition) {
    return controller
        .pollCatalog(catalog -> condition.test(catalog, catalog.getOperation(id.getId())))
        .thenApply(catalog -> describeOperation(catalog, catalog.getOperation(id.getId())));
  }

  private static OperationStatus describeOperation(Catalog catalog, OperationRecord operation) {
    var status =
        OperationStatus.newBuilder()
            .setOperationId(operation.getId())
            .setTable(operation.getTable())
            .setBegun(hasBegun(catalog, operation))
            .setIsExcluded(operation.getIsExcluded())
            .setAbortReason(operation.getAbortReason());
    if (!operation.getTable().hasSchema()) {
      catalog
          .findTable(operation.getTable().getName())
          .map(TableRecord::getTable)
          .filter(table -> table.getTableId() == operation.getTable().getTableId())
          .ifPresent(table -> status.getTableBuilder().setSchema(table.getSchema()));
    }
    if (operation.hasDecision()) {
      status.setDecision(operation.getDecision());
    } else if (operation.getFirstOperationId() != 0) {
      status.setMembership(
          describeMembership(catalog.getOperation(operation.getFirstOperationId()), operation));
    }
    return status.build();
  }

  private static boolean hasBegun(Catalog catalog, OperationRecord operation) {
    return operation.getFirstOperationId() == 0
        ? operation.getAttempt() > 0
        : operation.hasDecision()
            || catalog.getOperation(operation.getFirstOperationId()).getAttempt() > 0;
  }

  private static LoadMembership describeMembership(OperationRecord first, OperationRecord member) {
    int index = first.getMemberOperationIdsList().indexOf(member.getId());
    long previousId = index == 0 ? first.getId() : first.getMemberOperationIds(index - 1);
    long token = MemberTokens.deriveToken(first.getLoadToken(), member.getId(), previousId);
    return LoadMembership.newBuilder()
        .setFirstOperationId(first.getId())
        .setPreviousOperationId(previousId)
        .setPrecedingCount(index + 1)
        .setMaskedToken(token ^ member.getLoadToken())
        .build();
  }
}
