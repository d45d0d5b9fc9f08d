package dev.fdrepair.server.controller;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.proto.ArchiveRules;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.RedactPasses;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.storage.patch.RowPurge;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Removes the unique values of a purged row from a table's passes and resolutions. */
public final class PassRedactor {
  private static final String REDACTED_TEXT = RowPurge.REDACTED_VALUE.toString();

  private final Set<String> values;

  /** Matches each of the values where a message has it as whole words. */
  private final Pattern valuePattern;

  public PassRedactor(Set<String> values) {
    this.values = values;
    valuePattern =
        Pattern.compile(
            values.stream()
                .filter(value -> !value.isBlank())
                .flatMap(value -> Stream.of(value, value.replace("'", "''")))
                .sorted(Comparator.comparingInt(String::length).reversed())
                .map(value -> "|" + Pattern.quote(value))
                .collect(Collectors.joining("", "(?<!\\w)(?:(?!)", ")(?!\\w)")));
  }

  /** Blocks until the catalog and its archives lack the values. {@code purge} holds the lock. */
  public void redactTable(Controller controller, OperationRecord purge, Cancellation cancellation) {
    RedactPasses change =
        cancellation.await(
            controller.readPasses(
                purge.getTable().getName(),
                purge.getTable().getTableId(),
                archive -> writeChange(archive).setOperationId(purge.getId()).build()));
    try {
      cancellation.await(
          controller.executeCommand(
              CatalogCommand.newBuilder().setRedactPasses(change),
              PassArchiver.listNewFiles(change.getArchives(), ArchiveRules.getDefaultInstance())));
    } catch (FdRepairException failure) {
      // The archiver does not take the table's lock.
      throw failure.getCode() == ErrorCode.FAILED_PRECONDITION
          ? new FdRepairException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure)
          : failure;
    }
  }

  private RedactPasses.Builder writeChange(PassArchive archive) {
    TableRecord table = archive.getTable();
    RedactPasses.Builder change =
        RedactPasses.newBuilder().setArchives(archive.writeMappedArchives(this::redactPass));
    for (Pass pass : Iterables.concat(table.getPassesList(), List.of(table.getDeletedRepair()))) {
      Pass redacted = redactPass(pass);
      if (!redacted.equals(pass)) {
        change.addPasses(redacted);
      }
    }
    table.getResolutionsList().stream()
        .filter(resolution -> !redactResolution(resolution).equals(resolution))
        .forEach(resolution -> change.addDeletedResolutions(resolution.getPass()));
    return change;
  }

  private Pass redactPass(Pass pass) {
    Pass.Builder redacted = pass.toBuilder().setAbortReason(redactMessage(pass.getAbortReason()));
    if (pass.hasResolution()) {
      redacted.setResolution(redactResolution(pass.getResolution()));
    }
    if (pass.hasStatistics()) {
      PassStatistics source = pass.getStatistics();
      PassStatistics.Builder statistics = redacted.getStatisticsBuilder();
      statistics
          .clearLimitViolations()
          .addAllLimitViolations(
              Lists.transform(source.getLimitViolationsList(), this::redactMessage))
          .clearSuspectedFalseRules()
          .addAllSuspectedFalseRules(
              Lists.transform(source.getSuspectedFalseRulesList(), this::redactMessage))
          .clearSuggestions()
          .addAllSuggestions(Lists.transform(source.getSuggestionsList(), this::redactMessage));
      Iterables.concat(
              statistics.getRewritesBySourceBuilderList(),
              statistics.getRewritesByOriginBuilderList())
          .forEach(count -> count.setName(redactValue(count.getName())));
    }
    return redacted.build();
  }

  private Resolution redactResolution(Resolution resolution) {
    return resolution.toBuilder()
        .setValue(redactValue(resolution.getValue()))
        .clearKey()
        .addAllKey(Lists.transform(resolution.getKeyList(), this::redactValue))
        .build();
  }

  private String redactValue(String value) {
    return values.contains(value) ? REDACTED_TEXT : value;
  }

  private String redactMessage(String message) {
    return valuePattern.matcher(message).replaceAll(Matcher.quoteReplacement(REDACTED_TEXT));
  }
}
