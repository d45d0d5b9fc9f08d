package dev.fdrepair.server.controller;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PurgeRowRequest;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.proto.CatalogState;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.RedactPasses;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.Map;
import java.util.Optional;

/** The commands that purge one row. */
final class PurgeTransitions {
  private PurgeTransitions() {}

  static Catalog beginPurge(Catalog catalog, PurgeRowRequest request) {
    if (catalog.findOperationByRequest(request.getRequestId()).isPresent()) {
      return catalog;
    }
    TableRecord table = catalog.getTable(request.getTable(), request.getTableId());
    int keyLength = Schemas.fromMessage(table.getTable().getSchema()).keyColumns().size();
    if (request.getKeyCount() != keyLength) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a key of %d cells, but got %d".formatted(keyLength, request.getKeyCount()));
    }
    return OperationTransitions.openOperation(
        catalog,
        table,
        OperationRecord.newBuilder()
            .setKind(OperationKind.PURGE)
            .setRequestId(request.getRequestId())
            .addAllPurgedKey(request.getKeyList()));
  }

  static Catalog redactPasses(Catalog catalog, RedactPasses change) {
    OperationRecord purge = catalog.getOperation(change.getOperationId());
    PassTransitions.checkPrecondition(!purge.hasDecision(), "the purge has ended");
    Catalog archived = PassTransitions.archivePasses(catalog, change.getArchives());
    TableRecord table = archived.getTable(purge.getTable().getName());
    Map<Integer, Pass> passesByNumber = Maps.uniqueIndex(change.getPassesList(), Pass::getNumber);
    TableRecord.Builder redacted = table.toBuilder();
    Optional.ofNullable(passesByNumber.get(table.getDeletedRepair().getNumber()))
        .ifPresent(redacted::setDeletedRepair);
    return clearClosedOperations(archived, purge.getTable().getTableId())
        .withTable(
            redacted
                .setRedactionCount(table.getRedactionCount() + 1)
                .clearPasses()
                .addAllPasses(
                    Lists.transform(
                        table.getPassesList(),
                        pass -> passesByNumber.getOrDefault(pass.getNumber(), pass)))
                .clearResolutions()
                .addAllResolutions(
                    Iterables.filter(
                        table.getResolutionsList(),
                        resolution ->
                            !change.getDeletedResolutionsList().contains(resolution.getPass())))
                .build());
  }

  /** Closed operations only answer retries, which need none of the fields that can quote a cell. */
  private static Catalog clearClosedOperations(Catalog catalog, long tableId) {
    CatalogState.Builder state = catalog.state().toBuilder();
    for (OperationRecord operation : catalog.state().getOperationsMap().values()) {
      if (operation.hasClosePosition() && operation.getTable().getTableId() == tableId) {
        OperationRecord.Builder cleared = operation.toBuilder();
        if (operation.hasReview()) {
          cleared.getReviewBuilder().clearResolution();
        }
        if (!operation.getAbortReason().isEmpty()) {
          cleared.setAbortReason("the operation aborted, and a purge has removed the reason");
        }
        state.putOperations(operation.getId(), cleared.build());
      }
    }
    return new Catalog(state.build());
  }
}
