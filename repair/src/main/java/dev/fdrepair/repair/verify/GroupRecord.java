package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.repair.wire.MessageReader;

/** A reusable view of a record, which describes some rows of one group. One thread owns it. */
final class GroupRecord {
  /** The array that holds the tuple of one of the rows, from {@link #offset}. */
  byte[] bytes = {};

  int offset;

  /** The length of the tuple's scope index and key cells. */
  int keyLength;

  int tupleLength;
  long keyHash;
  long rowCount;

  /** For the scope's rule i, bit i is set if the rows differ in the dependent. */
  int differingDependents;

  /** Pads {@code tuple} to whole bytes, and points this record at its content. */
  void setTuple(ByteOutput tuple, int tupleKeyLength) {
    tuple.padToByte();
    setBytes(tuple.getBytes());
    offset = 0;
    keyLength = tupleKeyLength;
    tupleLength = tuple.getSize();
    hashKey();
  }

  void hashKey() {
    keyHash = Hashes.hashStable(bytes, offset, keyLength);
  }

  int getScopeIndex() {
    var reader = new MessageReader(bytes);
    reader.skipBytes(offset);
    return reader.readInt();
  }

  /** Makes this record equal to {@code source}, with its tuple appended to {@code tuples}. */
  void copyFrom(GroupRecord source, ByteOutput tuples) {
    offset = tuples.getSize();
    tuples.writeBytes(source.bytes, source.offset, source.tupleLength);
    setBytes(tuples.getBytes());
    keyLength = source.keyLength;
    tupleLength = source.tupleLength;
    keyHash = source.keyHash;
    rowCount = source.rowCount;
    differingDependents = source.differingDependents;
  }

  /** Skips the garbage collector's write barrier if the array is unchanged. */
  @SuppressWarnings("ReferenceEquality")
  void setBytes(byte[] array) {
    if (bytes != array) {
      bytes = array;
    }
  }

  void writeTo(ByteOutput output) {
    if (keyLength != tupleLength || rowCount != 1) {
      output.writeVarint(0);
      output.writeVarint(keyLength);
      output.writeVarint(2 * rowCount + (differingDependents == 0 ? 0 : 1));
      if (differingDependents != 0) {
        output.writeVarint(Integer.toUnsignedLong(differingDependents));
      }
    }
    output.writeVarint(tupleLength);
    output.writeBytes(bytes, offset, tupleLength);
  }

  /** Points this record at the next one of {@code reader}, which reads {@code message}. */
  void readFrom(MessageReader reader, byte[] message) {
    tupleLength = reader.readInt();
    keyLength = tupleLength;
    rowCount = 1;
    differingDependents = 0;
    if (tupleLength == 0) {
      keyLength = reader.readInt();
      long countAndFlag = reader.readVarint();
      rowCount = countAndFlag >>> 1;
      differingDependents = (countAndFlag & 1) == 0 ? 0 : (int) reader.readVarint();
      tupleLength = reader.readInt();
    }
    setBytes(message);
    offset = reader.getPosition();
    reader.skipBytes(tupleLength);
    hashKey();
  }
}
