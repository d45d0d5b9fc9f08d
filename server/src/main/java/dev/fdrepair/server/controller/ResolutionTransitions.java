package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.Resolutions;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.List;

/**
 * Records and deletes a table's resolutions. Each change is an operation of kind UNDO, so none
 * happens during a repair.
 */
final class ResolutionTransitions {
  /** The resolutions of all tables. Every node holds those of one table during a pass. */
  private static final int MAX_BYTES = 1 << 20;

  private ResolutionTransitions() {}

  static Catalog startChange(Catalog catalog, TableRecord table, StartPassRequest request) {
    Review.Builder review = request.getReview().toBuilder();
    Pass.Builder pass =
        Pass.newBuilder()
            .setOptions(PassTransitions.resolveOptions(PassOptions.getDefaultInstance()));
    if (review.hasResolution()) {
      Resolution resolution =
          review.getResolution().toBuilder()
              .setPass(table.getLastPassNumber() + 1)
              .setTimeMillis(catalog.state().getTimeMillis())
              .build();
      checkResolution(catalog, table, resolution);
      review.setResolution(resolution);
      pass.setResolution(resolution);
    } else {
      int number = review.getDeletedResolution();
      if (table.getResolutionsList().stream()
          .noneMatch(resolution -> resolution.getPass() == number)) {
        throw new FdRepairException(
            ErrorCode.NOT_FOUND,
            "table \"%s\" has no resolution of pass %d"
                .formatted(table.getTable().getName(), number));
      }
      pass.setDeletedResolution(number);
    }
    return PassTransitions.openNewPass(
        catalog,
        table,
        pass,
        PassTransitions.createOperation(OperationKind.UNDO, request).setReview(review));
  }

  /** Applies the committed {@code operation}. The undo of a resolve deletes its resolution. */
  static void recordCommit(TableRecord.Builder table, OperationRecord operation) {
    if (operation.getKind() != OperationKind.UNDO) {
      return;
    }
    Review review = operation.getReview();
    int deletedNumber =
        operation.hasReview()
            ? review.getDeletedResolution()
            : new PassHistory(table.build()).getPass(operation.getPassNumber()).getUndonePass();
    List<Resolution> kept =
        table.getResolutionsList().stream()
            .filter(resolution ->
                resolution.getPass() != deletedNumber
                    && !Resolutions.hasSameGroup(resolution, review.getResolution()))
            .toList();
    table.clearResolutions().addAllResolutions(kept);
    if (review.hasResolution()) {
      table.addResolutions(review.getResolution());
    }
  }

  private static void checkResolution(Catalog catalog, TableRecord table, Resolution resolution) {
    PassTransitions.checkPrecondition(
        resolution.getRulesVersion() == table.getTable().getRulesVersion(),
        "the rules have changed during the request; repeat it");
    long totalBytes =
        catalog.state().getTablesMap().values().stream()
            .flatMap(other -> other.getResolutionsList().stream())
            .mapToLong(Resolution::getSerializedSize)
            .sum();
    if (totalBytes >= MAX_BYTES
        && table.getResolutionsList().stream()
            .noneMatch(other ->
                Resolutions.hasSameGroup(other, resolution)
                    && other.getValue().length() >= resolution.getValue().length())) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the resolutions of all tables take %d bytes, and the limit is %d; delete some, or move them to a reference table"
              .formatted(totalBytes, MAX_BYTES));
    }
  }
}
