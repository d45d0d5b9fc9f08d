package dev.fdrepair.sql.relation;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.fdrepair.client.DecisionLine;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code fdrepair.decisions}: each repair's decisions, the greatest expected damage first. */
final class DecisionsView extends PerTableView {
  private static final Columns COLUMNS =
      Columns.ofView(
          List.of(
              Field.ofText(TABLE_COLUMN),
              new Field(PASS_COLUMN, SqlType.BIGINT),
              Field.ofText("state"),
              Field.ofText("id"),
              new Field("confidence", SqlType.DOUBLE),
              new Field("expected_damage", SqlType.DOUBLE),
              Field.ofText("rule"),
              Field.ofText("key"),
              Field.ofText("chosen"),
              Field.ofText("second_best"),
              new Field("rewrites", SqlType.BIGINT),
              new Field("cells_nulled", SqlType.BIGINT),
              new Field("edits_overruled", SqlType.BIGINT),
              new Field("edits_spread", SqlType.BIGINT),
              new Field("tie", SqlType.BOOLEAN)));

  private final MemoryAccount memory;

  DecisionsView(FdRepairClient client, MemoryAccount memory) {
    super(client);
    this.memory = memory;
  }

  @Override
  public Columns getColumns() {
    return COLUMNS;
  }

  @Override
  Iterable<List<@Nullable Value>> listRows(TableDescriptor descriptor, Filter filter) {
    Table table = client.openTable(descriptor).withResultMemory(() -> memory);
    return listPasses(descriptor, filter)
        .transform(PassKind::resolveRunningApply)
        .filter(DecisionsView::hasDecisions)
        .transform(PassLog.createOpener(client, table)::apply)
        .transformAndConcat(log ->
            Iterables.transform(log.readDecisions(1), decision -> formatDecision(log, decision)));
  }

  private static boolean hasDecisions(Pass pass) {
    return (pass.getState() == Pass.State.COMMITTED || pass.getState() == Pass.State.DRY_RUN)
        && pass.getStatistics().getDecisions() + pass.getStatistics().getWithheldDecisions() > 0;
  }

  private static List<@Nullable Value> formatDecision(PassLog log, DecisionLine decision) {
    Stream<Object> passCells =
        Stream.of(
            log.table().getDescriptor().getName(),
            log.pass().getNumber(),
            Ascii.toLowerCase(log.pass().getState().name()));
    return SqlType.formatRow(Stream.concat(passCells, decision.toCells().stream()).toArray());
  }
}
