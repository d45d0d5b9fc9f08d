package dev.fdrepair.server.raft.log;

import dev.fdrepair.server.raft.proto.EntryId;
import java.util.Comparator;

/** Creates and orders {@link EntryId} messages. */
public final class EntryIds {
  /** Raft's order of logs by their last entries: the greater log is more up to date. */
  public static final Comparator<EntryId> ORDER =
      Comparator.comparingInt(EntryId::getTerm).thenComparingLong(EntryId::getPosition);

  private EntryIds() {}

  public static EntryId of(int term, long position) {
    return EntryId.newBuilder().setTerm(term).setPosition(position).build();
  }
}
