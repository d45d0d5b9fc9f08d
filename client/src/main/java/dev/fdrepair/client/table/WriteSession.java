package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Numbers one client's writes to one shard, so that the shard applies each once. Thread-safe. */
final class WriteSession {
  private final long clientId;
  private final NavigableSet<Long> incompleteSequences = new TreeSet<>();
  private long nextSequence;
  private long knownPosition;

  WriteSession(long clientId) {
    this.clientId = clientId;
  }

  /** Returns the id of a new write, or throws OVERLOADED if too many are incomplete. */
  synchronized WriteId beginWrite() {
    if (incompleteSequences.size() >= RowLimits.MAX_PENDING_WRITES) {
      throw new FdRepairException(
          ErrorCode.OVERLOADED,
          "the client has " + RowLimits.MAX_PENDING_WRITES + " incomplete writes to one shard");
    }
    long sequence = nextSequence++;
    incompleteSequences.add(sequence);
    return WriteId.newBuilder()
        .setClientId(clientId)
        .setSequence(sequence)
        .setKnownPosition(knownPosition)
        .setChecksKnownPosition(true)
        .setFirstIncompleteSequence(incompleteSequences.first())
        .build();
  }

  /** Records that the write will not be sent again. {@code response} is null if it failed. */
  synchronized void endWrite(WriteId id, @Nullable WriteResponse response) {
    if (response != null && response.getPosition() > 0) {
      // The log is shorter than before if the cluster has been restored from a backup.
      knownPosition =
          response.getPosition() < id.getKnownPosition()
              ? response.getPosition()
              : Math.max(knownPosition, response.getPosition());
    }

    incompleteSequences.remove(id.getSequence());
  }
}
