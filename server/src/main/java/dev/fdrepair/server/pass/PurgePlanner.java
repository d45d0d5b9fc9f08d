package dev.fdrepair.server.pass;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.ControllerService;
import dev.fdrepair.server.controller.PassArchive;
import dev.fdrepair.server.controller.PassRedactor;
import dev.fdrepair.server.controller.PurgedValues;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.operation.SplitStager;
import dev.fdrepair.server.operation.StagingAttempt;
import dev.fdrepair.server.shard.proto.PurgedRow;
import dev.fdrepair.server.shard.proto.SplitRequest;
import dev.fdrepair.server.shard.review.PurgeFilter;
import dev.fdrepair.storage.directory.Messages;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Tells the shards what to redact in the logs of other rows, and prepares the redaction of the
 * controller's records. The table's lock keeps passes from logging further values.
 */
public record PurgePlanner(Controller controller, FdRepairClient client) {
  public SplitStager.Plan createPlan(StagingAttempt attempt) {
    OperationRecord purge = attempt.operation();
    Table table = client.openTable(purge.getTable().getName());
    var key = new Key(Lists.transform(purge.getPurgedKeyList(), Messages::decodeValue));
    var finder = new UniqueValueFinder(table, key, attempt.cancellation());
    PurgedValues values = finder.findValues(attempt.table().getPassesList());
    PurgedRow.Builder row =
        attempt
            .cancellation()
            .await(
                controller.readPasses(
                    purge.getTable().getName(),
                    purge.getTable().getTableId(),
                    archive -> describePasses(archive, table.getSchema())))
            .addAllKey(purge.getPurgedKeyList())
            .addAllUniqueTextHashes(values.getTextHashes())
            .setHasLogLines(finder.hasLogLines());
    for (int column : values.getColumns()) {
      for (PurgedValues.Prefix value : values.getValues(column)) {
        long hash = PurgeFilter.hashPrefix(Value.of(value.text()));
        row.addUniqueValueHashes(hash).addUniqueValueColumns(column);
      }
    }
    SplitRequest request = SplitRequest.newBuilder().setPurge(row).build();
    var redactor = new PassRedactor(controller, purge, values, finder::appliesToOtherRows);
    if (!Release.getActiveVersion().redactsPassesAtCommit()) {
      redactor.applyChange(attempt.cancellation());
      return new SplitStager.Plan(request, Optional::empty);
    }
    return new SplitStager.Plan(
        request, () -> Optional.of(redactor.prepareChange(attempt.cancellation())));
  }

  /** The shards know neither the rules to which their logs refer, nor which logs are dry runs. */
  private static PurgedRow.Builder describePasses(PassArchive archive, Schema schema) {
    PurgedRow.Builder row = PurgedRow.newBuilder();
    Set<Integer> versions = new TreeSet<>();
    archive
        .streamPasses(1)
        .forEach(pass -> {
          versions.add(pass.getRulesVersion());
          if (pass.getState() == Pass.State.DRY_RUN) {
            row.addDryRunOperationIds(pass.getOperationId());
          }
        });
    Stream.concat(
            archive.getRules().streamRepairedRules(),
            Sets.difference(versions, Set.of(0)).stream().map(archive.getRules()::getVersion))
        .map(RulesVersion::getText)
        .flatMap(text ->
            RulesParser.parseRules(ControllerService.RULES_SOURCE_NAME, text, schema)
                .rules()
                .stream())
        .map(rule ->
            PurgedRow.RuleColumns.newBuilder()
                .setIndex(rule.index())
                .addAllDeterminant(rule.determinant())
                .setDependent(rule.dependent())
                .build())
        .distinct()
        .forEach(row::addRules);
    return row;
  }
}
