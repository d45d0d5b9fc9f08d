package dev.fdrepair.repair.count.codec;

import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/**
 * An <em>address</em> is a long that one worker can resolve to some of its rows, to further
 * addresses, or to both. It consists of that worker, a kind, a qualifier and an index. Addresses
 * sort by worker.
 */
public final class RowAddresses {
  private static final int KIND_BITS = 3;
  private static final int WORKER_SHIFT = 48;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** What the index refers to. */
  public enum Kind {
    /** A row, unless the pass has rewritten its tuple. */
    ROW(0),
    /** A list of addresses on the same worker. */
    LIST(1),
    /** A row of a base segment, for all rows of that segment with the same tuple. */
    SEGMENT_TUPLE(2),
    /** A variant at its owner. */
    VARIANT(3),
    /** An entry at its holder. The qualifier of this and the next two kinds is a partition. */
    ENTRY(4),
    /** The sender's entry of a representative, at the owner that knows its duplicates. */
    REPRESENTATIVE(5),
    /** An entry of duplicate rows at its holder. */
    DUPLICATES(6),
    /** The row of a change in the pass's log, unless a later change has rewritten its tuple. */
    CHANGE(7);

    private final int code;

    Kind(int code) {
      this.code = code;
    }
  }

  private RowAddresses() {}

  public static long createAddress(int worker, Kind kind, int qualifier, int index) {
    return packFields(worker, (qualifier << KIND_BITS) | kind.code, index);
  }

  public static int getWorker(long address) {
    return (int) (address >>> WORKER_SHIFT);
  }

  public static Kind getKind(long address) {
    return KINDS.get(getTag(address) & ((1 << KIND_BITS) - 1));
  }

  public static int getQualifier(long address) {
    return getTag(address) >>> KIND_BITS;
  }

  public static int getIndex(long address) {
    return (int) address;
  }

  /** Writes all fields but the worker, which is the sender or the receiver. */
  public static void writeAddress(long address, MessageWriter writer) {
    writer.writeVarint(getTag(address));
    writer.writeVarint(getIndex(address));
  }

  public static long readAddress(MessageReader reader, int worker) {
    return packFields(worker, reader.readInt(), reader.readInt());
  }

  private static long packFields(int worker, int tag, int index) {
    return ((long) worker << WORKER_SHIFT) | ((long) (char) tag << Integer.SIZE) | index;
  }

  private static int getTag(long address) {
    return (char) (address >>> Integer.SIZE);
  }
}
