package dev.fdrepair.server.raft;

import dev.fdrepair.server.raft.proto.EntryId;
import java.util.Comparator;

/** Creates and orders {@link EntryId} messages. */
final class EntryIds {
  /** Raft's order of logs by their last entries: the greater log is more up to date. */
  static final Comparator<EntryId> ORDER =
      Comparator.comparingInt(EntryId::getTerm).thenComparingLong(EntryId::getPosition);

  private EntryIds() {}

  static EntryId of(int term, long position) {
    return EntryId.newBuilder().setTerm(term).setPosition(position).build();
  }
}
