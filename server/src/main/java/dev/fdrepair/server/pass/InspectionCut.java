package dev.fdrepair.server.pass;

import com.google.common.collect.Lists;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.CommonCut;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.server.controller.ControllerService;
import dev.fdrepair.server.pass.proto.TableInput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Gives a verify or a check of the live table all or nothing of each transaction. */
final class InspectionCut {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private InspectionCut() {}

  /** Runs {@code job} on {@code input} in one cut of {@code table} and its reference tables. */
  static <R> R runInCut(
      FdRepairClient client, TableDescriptor table, TableInput input, Function<TableInput, R> job) {
    if (!input.getView().hasVersion()) {
      return job.apply(input);
    }
    List<String> referenceNames = new ArrayList<>();
    List<TableView> versions =
        Lists.newArrayList(client.openTable(table).withTimeout(TIMEOUT).openView(input.getView()));
    try {
      for (String name :
          RulesParser.parseRules(
                  ControllerService.RULES_SOURCE_NAME,
                  input.getRulesText(),
                  Schemas.fromTable(table))
              .listReferenceTables()) {
        // The workers report a missing table, with its rule.
        client
            .getAdminClient()
            .findTable(name)
            .ifPresent(reference -> {
              versions.add(client.openTable(reference).withTimeout(TIMEOUT).pinVersion());
              referenceNames.add(name);
            });
      }
      try (CommonCut cut = openCut(versions)) {
        TableInput.Builder cutInput =
            input.toBuilder().setView(cut.getViews().getFirst().getSelector());
        for (int index = 0; index < referenceNames.size(); index++) {
          cutInput.putReferenceViews(
              referenceNames.get(index), cut.getViews().get(index + 1).getSelector());
        }
        return job.apply(cutInput.build());
      }
    } finally {
      versions.forEach(TableView::close);
    }
  }

  private static CommonCut openCut(List<TableView> versions) {
    return CommonCut.tryOpen(
            Lists.transform(
                versions, version -> new CommonCut.Member(version, /* isRepeatable= */ false)))
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.UNAVAILABLE,
                "the table or one of its reference tables has got a new version during the read"));
  }
}
