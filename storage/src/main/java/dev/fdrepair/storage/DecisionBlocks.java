package dev.fdrepair.storage;

import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import java.util.Objects;

/** The encoded decisions of a patch file, which this module does not interpret. Thread-safe. */
public final class DecisionBlocks {
  private final FramedFile file;
  private final int blockCount;

  DecisionBlocks(FramedFile file) {
    this.file = file;
    this.blockCount = file.parseMetadata(SegmentFileMetadata.parser()).getTrailingSectionCount();
  }

  public int getBlockCount() {
    return blockCount;
  }

  public byte[] readBlock(int index) {
    return file.openSection(
            file.getDataSectionCount() - blockCount + Objects.checkIndex(index, blockCount))
        .readRemainingBytes();
  }
}
