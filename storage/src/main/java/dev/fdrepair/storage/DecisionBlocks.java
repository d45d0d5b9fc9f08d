package dev.fdrepair.storage;

import com.google.protobuf.Parser;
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

  public <T> T parseBlock(int index, Parser<T> parser) {
    return file.parseSection(
        file.getDataSectionCount() - blockCount + Objects.checkIndex(index, blockCount), parser);
  }
}
