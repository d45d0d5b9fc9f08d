package dev.fdrepair.storage.change;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.change.RowChange.ChangedCell;
import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.change.proto.StoredChangedCell;
import dev.fdrepair.storage.change.proto.StoredEvents;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.RowEvent;
import java.io.IOException;
import java.util.List;

/** Converts the messages of {@code change.proto}. */
public final class ChangeCodec {
  private ChangeCodec() {}

  static StoredRowChange.Builder encodeKey(List<Value> key) {
    return StoredRowChange.newBuilder().addAllKey(Lists.transform(key, Messages::encodeValue));
  }

  /** Decodes the fields before the rows. */
  static ChangeBlock decodeHeader(ByteString content) {
    CodedInputStream input = content.newCodedInput();
    try {
      int length = 0;
      for (int tag = input.readTag();
          tag != 0 && WireFormat.getTagFieldNumber(tag) != ChangeBlock.ROWS_FIELD_NUMBER;
          tag = input.readTag()) {
        input.skipField(tag);
        length = input.getTotalBytesRead();
      }
      return ChangeBlock.parseFrom(content.substring(0, length));
    } catch (IOException failure) {
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, "a change block is malformed", failure);
    }
  }

  public static ChangeBlock decodeBlock(ArchiveRecord record) {
    try {
      return ChangeBlock.parseFrom(record.getContent());
    } catch (InvalidProtocolBufferException failure) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA, "change block " + record.getId() + " is malformed", failure);
    }
  }

  public static List<Value> decodeKey(StoredRowChange row) {
    return row.getKeyList().stream().map(Messages::decodeValue).toList();
  }

  static RowChange decodeChange(long position, StoredRowChange row) {
    return new RowChange(
        decodeKey(row),
        switch (row.getType()) {
          case INSERT -> RowChange.Type.INSERT;
          case UPDATE -> RowChange.Type.UPDATE;
          case DELETE -> RowChange.Type.DELETE;
          case NONE, UNRECOGNIZED ->
              throw new FdRepairException(
                  ErrorCode.CORRUPT_DATA, "a row change has the type " + row.getTypeValue());
        },
        position,
        decodeCells(row),
        row.getFileNumber());
  }

  public static List<ChangedCell> decodeCells(StoredRowChange row) {
    return row.getCellsList().stream().map(cell -> decodeCell(cell, row.getFileNumber())).toList();
  }

  public static RowEvent decodeEvent(StoredEvents.Event event) {
    return new RowEvent(
        event.getFileNumber(),
        event.getIsDeletion(),
        event.getCellsList().stream()
            .map(cell -> new Cell(cell.getColumn(), decodeCell(cell, 0).newValue()))
            .toList());
  }

  private static ChangedCell decodeCell(StoredChangedCell cell, int rowFileNumber) {
    return new ChangedCell(
        cell.getColumn(),
        cell.hasOldValue() ? Messages.decodeValue(cell.getOldValue()) : null,
        cell.hasNewValue() ? Messages.decodeValue(cell.getNewValue()) : null,
        cell.hasFileNumber() ? cell.getFileNumber() : rowFileNumber);
  }
}
