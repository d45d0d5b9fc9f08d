package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rewrites that wait for the end of a sweep. They are encoded, so their cells are not objects. */
final class PendingRewrites {
  private final MessageWriter cells = new MessageWriter();
  private final List<RewriteCause> causes = new ArrayList<>();

  void addRewrite(RowEvidence evidence, int column, @Nullable Value newValue, RewriteCause cause) {
    cells.writeVarint(evidence.getRow());
    cells.writeVarint(column);
    cells.writeValue(evidence.getValue(column));
    cells.writeValue(newValue);
    causes.add(cause);
  }

  void applyTo(WorkingTable table) {
    var reader = new MessageReader(cells.toByteArray());
    for (RewriteCause cause : causes) {
      table.replaceValue(
          reader.readInt(), reader.readInt(), reader.readValue(), reader.readValue(), cause);
    }
  }
}
