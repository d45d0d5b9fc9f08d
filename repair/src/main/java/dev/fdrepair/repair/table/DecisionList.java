package dev.fdrepair.repair.table;

import dev.fdrepair.core.table.Decision;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.AbstractList;
import java.util.RandomAccess;

/**
 * An append-only list that can spill, and decodes a decision on each read. Any thread may read it
 * while none changes it.
 */
public final class DecisionList extends AbstractList<Decision> implements RandomAccess {
  private final SpillableStringList encodings;
  private final MessageWriter writer = new MessageWriter();

  /** Creates a list that shares the budget of the changes to {@code table}. */
  public DecisionList(WorkingTable table) {
    encodings = new SpillableStringList(table.getChangeLog().getPool());
  }

  @Override
  public boolean add(Decision decision) {
    writer.clear();
    EncodedDecision.writeDecision(decision, /* isSingleRow= */ false, writer);
    encodings.addString(writer.asSlice());
    return true;
  }

  @Override
  public Decision get(int index) {
    return EncodedDecision.readFrom(encodings.getString(index)).decodeDecision();
  }

  @Override
  public int size() {
    return encodings.getSize();
  }

  /** Ends the reservation of a list that is about to become unreachable. */
  public void releaseMemory() {
    encodings.releaseMemory();
  }
}
