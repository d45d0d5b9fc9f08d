package dev.fdrepair.storage.change;

import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import java.util.function.Consumer;

/** Divides the changes of one overlay into blocks. Confined to one thread. */
final class BlockBuilder {
  private static final int BLOCK_BYTES = 32 << 10;

  private final ChangeBlock.Builder block;
  private final Consumer<ChangeBlock> output;
  private int byteCount;

  /** Every block has the fields of {@code header}. */
  BlockBuilder(ChangeBlock.Builder header, Consumer<ChangeBlock> output) {
    this.block = header;
    this.output = output;
  }

  void addRow(StoredRowChange.Builder row) {
    StoredRowChange message = row.build();
    block.addRows(message);
    byteCount += message.getSerializedSize();
    if (byteCount >= BLOCK_BYTES) {
      flush();
    }
  }

  void flush() {
    if (block.getRowsCount() > 0) {
      output.accept(block.build());
      block.clearRows();
      byteCount = 0;
    }
  }
}
