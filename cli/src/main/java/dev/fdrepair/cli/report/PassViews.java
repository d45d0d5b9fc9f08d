package dev.fdrepair.cli.report;

import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.function.Function;

/**
 * The table {@code before} and {@code after} a pass. Without the pass's snapshot, both are the live
 * table.
 */
record PassViews(TableView before, TableView after, boolean hasSnapshot) {
  /** The shards may have released a committed pass's snapshot that the catalog still lists. */
  static <T> T readViews(PassLog log, Function<PassViews, T> reader) {
    Pass pass = log.pass();
    if (pass.getSnapshotRetained()) {
      try (TableView before = log.table().openBeforePass(pass.getNumber());
          TableView after = log.table().openAfterPass(pass.getNumber())) {
        return reader.apply(new PassViews(before, after, /* hasSnapshot= */ true));
      } catch (FdRepairException failure) {
        if (failure.getCode() != ErrorCode.VERSION_EXPIRED
            || pass.getState() != Pass.State.COMMITTED) {
          throw failure;
        }
      }
    }
    try (TableView live = log.table().pinVersion()) {
      return reader.apply(new PassViews(live, live, /* hasSnapshot= */ false));
    }
  }
}
