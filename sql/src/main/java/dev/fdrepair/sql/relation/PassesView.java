package dev.fdrepair.sql.relation;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.CommitCounts;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlType;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code fdrepair.passes}: one row per repair, dry run and undo. */
final class PassesView extends PerTableView {
  private static final Columns COLUMNS =
      Columns.ofView(
          List.of(
              Field.ofText(TABLE_COLUMN),
              new Field(PASS_COLUMN, SqlType.BIGINT),
              Field.ofText("kind"),
              Field.ofText("state"),
              Field.ofText("phase"),
              Field.ofText("abort_reason"),
              new Field("started_at", SqlType.TIMESTAMPTZ),
              new Field("seconds", SqlType.DOUBLE),
              new Field("rules_version", SqlType.BIGINT),
              new Field("incremental", SqlType.BOOLEAN),
              new Field("rows", SqlType.BIGINT),
              new Field("rewrites", SqlType.BIGINT),
              new Field("cells_nulled", SqlType.BIGINT),
              new Field("client_edits_rewritten", SqlType.BIGINT),
              new Field("rounds", SqlType.BIGINT),
              new Field("bytes_shipped", SqlType.BIGINT),
              new Field("edits_spread", SqlType.BIGINT),
              new Field("decisions", SqlType.BIGINT),
              new Field("uncertain_decisions", SqlType.BIGINT),
              new Field("ties", SqlType.BIGINT),
              new Field("withheld_decisions", SqlType.BIGINT)));

  PassesView(FdRepairClient client) {
    super(client);
  }

  @Override
  public Columns getColumns() {
    return COLUMNS;
  }

  @Override
  Iterable<List<@Nullable Value>> listRows(TableDescriptor table, Filter filter) {
    return listPasses(table, filter).transform(pass -> formatPass(table, pass));
  }

  private static List<@Nullable Value> formatPass(TableDescriptor table, Pass pass) {
    PassStatistics statistics = pass.getStatistics();
    return SqlType.formatRow(
        table.getName(),
        pass.getNumber(),
        Ascii.toLowerCase(PassKind.of(pass).name()),
        Ascii.toLowerCase(pass.getState().name()),
        Strings.emptyToNull(pass.getPhase()),
        Strings.emptyToNull(pass.getAbortReason()),
        Instant.ofEpochMilli(pass.getStartTimeMillis()),
        pass.getSeconds(),
        pass.getRulesVersion(),
        statistics.getIncremental(),
        statistics.getRows(),
        CommitCounts.of(pass).rewrites(),
        statistics.getCellsNulled(),
        statistics.getClientEditsRewritten(),
        statistics.getRounds(),
        statistics.getBytesShipped(),
        statistics.getEditsSpread(),
        statistics.getDecisions(),
        statistics.getUncertainDecisions(),
        statistics.getTies(),
        statistics.getWithheldDecisions());
  }
}
