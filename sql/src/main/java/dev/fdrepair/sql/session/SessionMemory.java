package dev.fdrepair.sql.session;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.relation.RowStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session's reservations. What a message needs is released after that message, unless a prepared
 * statement or a portal has taken it over. Only the session's thread uses an instance.
 */
public final class SessionMemory {
  private static final long CELL_OVERHEAD_BYTES = 64;
  private static final long MIN_TRANSACTION_GROWTH_BYTES = 1 << 10;

  private final MemoryAccount connectionAccount;
  private final MemoryAccount pendingWriteAccount;
  private MemoryAccount messageAccount;

  SessionMemory(MemoryAccount connectionAccount) {
    this.connectionAccount = connectionAccount;
    this.pendingWriteAccount = connectionAccount.openChild();
    this.messageAccount = connectionAccount.openChild();
  }

  /** Returns the account for the current message, its syntax tree and the rows that it reads. */
  public MemoryAccount getMessageAccount() {
    return messageAccount;
  }

  /** Reads and closes {@code stream}. The current message keeps the rows. */
  public List<List<@Nullable Value>> collectRows(RowStream stream) {
    List<List<@Nullable Value>> rows = new ArrayList<>();
    try (stream) {
      while (stream.iterator().hasNext()) {
        List<@Nullable Value> row = stream.iterator().next();
        reserveRow(row);
        rows.add(row);
      }
    }
    return rows;
  }

  private void reserveRow(List<@Nullable Value> row) {
    messageAccount.reserveBytes(
        row.stream()
            .mapToLong(cell -> CELL_OVERHEAD_BYTES + (cell == null ? 0 : 2L * cell.getLength()))
            .sum());
  }

  /** Returns the current message's account, which the caller must close, and opens a new one. */
  MemoryAccount detachMessageAccount() {
    MemoryAccount account = messageAccount;
    messageAccount = connectionAccount.openChild();
    return account;
  }

  /** Throws unless the transaction may grow, even by a message too short to need admission. */
  void admitTransactionGrowth() {
    messageAccount.reserveBytes(MIN_TRANSACTION_GROWTH_BYTES);
  }

  /** The pending writes need no admission, because the messages that made them were admitted. */
  void endMessage(long pendingWriteBytes) {
    pendingWriteAccount.forceResizeTo(pendingWriteBytes);
    detachMessageAccount().close();
  }
}
