package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/** Encodes a {@link RowAddress} as three varints: its worker with its kind, its peer, its index. */
final class AddressCodec {
  private static final List<RowAddress.Kind> KINDS = List.of(RowAddress.Kind.values());

  private AddressCodec() {}

  static void writeAddress(MessageWriter writer, RowAddress address) {
    writer.writeVarint((long) address.worker() * KINDS.size() + KINDS.indexOf(address.kind()));
    writer.writeVarint(address.peer());
    writer.writeVarint(address.index());
  }

  static RowAddress readAddress(MessageReader reader) {
    int workerAndKind = reader.readInt();
    return new RowAddress(
        KINDS.get(workerAndKind % KINDS.size()),
        workerAndKind / KINDS.size(),
        reader.readInt(),
        reader.readInt());
  }
}
