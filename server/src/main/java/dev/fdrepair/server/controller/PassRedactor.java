package dev.fdrepair.server.controller;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.controller.proto.ArchiveRules;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.RedactPasses;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Removes the unique values of a purged row from a table's passes and resolutions.
 *
 * @param purge the operation, which holds the table's lock
 * @param appliesToOtherRows tells whether another row has the key of a resolution, and may block
 */
public record PassRedactor(
    Controller controller,
    OperationRecord purge,
    PurgedValues values,
    Predicate<Resolution> appliesToOtherRows) {
  /** Returns the files that a command with {@code change} adds to the catalog. */
  public static List<String> listNewFiles(RedactPasses change) {
    return PassArchiver.listNewFiles(change.getArchives(), ArchiveRules.getDefaultInstance());
  }

  /** Writes the redacted archives, and returns the change that puts them into effect. */
  public RedactPasses prepareChange(Cancellation cancellation) {
    return cancellation.await(
        controller.readPasses(
            purge.getTable().getName(), purge.getTable().getTableId(), this::writeChange));
  }

  /** Applies the change before the purge's decision, which cannot carry it before version 9. */
  public void applyChange(Cancellation cancellation) {
    RedactPasses change = prepareChange(cancellation);
    try {
      cancellation.await(
          controller.executeCommand(
              CatalogCommand.newBuilder().setRedactPasses(change), listNewFiles(change)));
    } catch (FdRepairException failure) {
      // The archiver does not take the table's lock.
      throw failure.getCode() == ErrorCode.FAILED_PRECONDITION
          ? new FdRepairException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure)
          : failure;
    }
  }

  private RedactPasses writeChange(PassArchive archive) {
    TableRecord table = archive.getTable();
    RedactPasses.Builder change =
        RedactPasses.newBuilder()
            .setOperationId(purge.getId())
            .setArchives(archive.writeMappedArchives(this::redactPass));
    for (Pass pass : Iterables.concat(table.getPassesList(), List.of(table.getDeletedRepair()))) {
      Pass redacted = redactPass(pass);
      if (!redacted.equals(pass)) {
        change.addPasses(redacted);
      }
    }
    table.getResolutionsList().stream()
        .filter(resolution -> !redactResolution(resolution).equals(resolution))
        .forEach(resolution -> change.addDeletedResolutions(resolution.getPass()));
    return change.build();
  }

  private Pass redactPass(Pass pass) {
    Pass.Builder redacted =
        pass.toBuilder().setAbortReason(values.redactMessage(pass.getAbortReason()));
    if (pass.hasResolution()) {
      redacted.setResolution(redactResolution(pass.getResolution()));
    }
    if (pass.hasStatistics()) {
      redacted.setStatistics(redactStatistics(pass.getStatistics(), ""));
    }
    return redacted.build();
  }

  private PassStatistics redactStatistics(PassStatistics source, String defaultSourceColumn) {
    PassStatistics.Builder statistics =
        source.toBuilder()
            .clearLimitViolations()
            .addAllLimitViolations(
                Lists.transform(source.getLimitViolationsList(), values::redactMessage))
            .clearSuspectedFalseRules()
            .addAllSuspectedFalseRules(
                Lists.transform(source.getSuspectedFalseRulesList(), values::redactMessage))
            .clearSuggestions()
            .addAllSuggestions(Lists.transform(source.getSuggestionsList(), values::redactMessage));
    String sourceColumn =
        source.getSourceColumn().isEmpty() ? defaultSourceColumn : source.getSourceColumn();
    Schema schema = Schemas.fromTable(purge.getTable());
    int column = schema.columnNames().indexOf(sourceColumn);
    Iterables.concat(
            statistics.getRewritesBySourceBuilderList(),
            statistics.getRewritesByOriginBuilderList())
        .forEach(count -> count.setName(redactValue(column, count.getName())));
    if (source.hasRemoved()) {
      statistics.setRemoved(redactStatistics(source.getRemoved(), sourceColumn));
    }
    return statistics.build();
  }

  /**
   * A resolution whose key other rows have is about those rows, and decides their next repairs. It
   * therefore stays, even if only the purged row has its value at this moment.
   */
  private Resolution redactResolution(Resolution resolution) {
    Resolution redacted =
        resolution.toBuilder()
            .setValue(redactValue(resolution.getDependent(), resolution.getValue()))
            .clearKey()
            .addAllKey(
                IntStream.range(0, resolution.getKeyCount())
                    .mapToObj(index ->
                        redactValue(resolution.getDeterminant(index), resolution.getKey(index)))
                    .toList())
            .build();
    return redacted.equals(resolution) || appliesToOtherRows.test(resolution)
        ? resolution
        : redacted;
  }

  private String redactValue(int column, String value) {
    return values.containsValue(column, value) ? PurgedValues.REDACTED_TEXT : value;
  }
}
