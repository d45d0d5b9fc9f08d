package dev.fdrepair.repair.classes;

import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/**
 * What a group's active rows know beyond its value counts. Its size is constant, so a group of any
 * size costs its owner one record per worker.
 *
 * @param withdrawnWeight the weight of the leading value's rows that may leave the group
 * @param bridgeWeight the weight of the rows whose strongest group disagrees with this one
 * @param nominees the best nominee of a tied group; otherwise empty
 */
record Ballot(long withdrawnWeight, long bridgeWeight, List<Nominee> nominees) {
  static final Ballot EMPTY = new Ballot(0, 0, List.of());
  static final Reduction<Ballot> REDUCTION =
      new Reduction<>(new RecordCodec<>(Ballot::writeTo, Ballot::readFrom), Ballot::combineWith);

  Ballot combineWith(Ballot other) {
    return new Ballot(
        withdrawnWeight + other.withdrawnWeight,
        bridgeWeight + other.bridgeWeight,
        SortedLists.mergeFirst(nominees, other.nominees, Nominee.RANK_ORDER, 1));
  }

  private static Ballot readFrom(MessageReader reader) {
    return new Ballot(
        reader.readVarint(), reader.readVarint(), reader.readList(() -> Nominee.readFrom(reader)));
  }

  private void writeTo(MessageWriter writer) {
    writer.writeVarint(withdrawnWeight);
    writer.writeVarint(bridgeWeight);
    writer.writeList(nominees, nominee -> nominee.writeTo(writer));
  }
}
