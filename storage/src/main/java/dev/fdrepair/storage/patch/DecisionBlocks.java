package dev.fdrepair.storage.patch;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import java.util.List;

/** The encoded decisions of a patch file, which this module does not interpret. Thread-safe. */
public final class DecisionBlocks {
  static final DecisionBlocks EMPTY = new DecisionBlocks(List.of());

  private final List<SectionReader> sections;

  private DecisionBlocks(List<SectionReader> sections) {
    this.sections = sections;
  }

  /** Opens each section when it is read. */
  static DecisionBlocks of(FramedFile file) {
    int blockCount = file.parseMetadata(SegmentFileMetadata.parser()).getTrailingSectionCount();
    int sectionCount = file.getDataSectionCount();
    return new DecisionBlocks(
        Lists.transform(
            ContiguousSet.closedOpen(sectionCount - blockCount, sectionCount).asList(),
            file::openSection));
  }

  public int getBlockCount() {
    return sections.size();
  }

  public byte[] readBlock(int index) {
    return sections.get(index).readRemainingBytes();
  }
}
