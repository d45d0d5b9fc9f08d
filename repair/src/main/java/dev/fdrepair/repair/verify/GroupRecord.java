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

  /** The number of rows that equal the tuple in all its cells. */
  long matchingRowCount;

  /** For the scope's rule i, bit i is set if the rows differ in the dependent. */
  int differingDependents;

  /** Points this record at the content of {@code tuple}. */
  void setTuple(ByteOutput tuple, int tupleKeyLength) {
    bytes = tuple.getBytes();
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

  int getFirstCellOffset() {
    int lastIndexByte = offset;
    while (bytes[lastIndexByte] < 0) {
      lastIndexByte++;
    }
    return lastIndexByte + 1;
  }

  void writeTo(ByteOutput output) {
    boolean isMixed = matchingRowCount != rowCount;
    output.writeVarint(keyLength);
    output.writeVarint(tupleLength);
    output.writeVarint(2 * rowCount + (isMixed ? 1 : 0));
    if (isMixed) {
      output.writeVarint(matchingRowCount);
      output.writeVarint(Integer.toUnsignedLong(differingDependents));
    }
    output.writeBytes(bytes, offset, tupleLength);
  }

  /** Points this record at the next one of {@code reader}, which reads {@code message}. */
  void readFrom(MessageReader reader, byte[] message) {
    keyLength = reader.readInt();
    tupleLength = reader.readInt();
    long countAndFlag = reader.readVarint();
    boolean isMixed = (countAndFlag & 1) != 0;
    rowCount = countAndFlag >>> 1;
    matchingRowCount = isMixed ? reader.readVarint() : rowCount;
    differingDependents = isMixed ? (int) reader.readVarint() : 0;
    bytes = message;
    offset = reader.getPosition();
    reader.skipBytes(tupleLength);
    hashKey();
  }
}
