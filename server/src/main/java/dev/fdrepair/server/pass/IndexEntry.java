package dev.fdrepair.server.pass;

import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.server.balance.FixedShare;
import dev.fdrepair.storage.file.FileCache;
import java.util.ArrayList;
import java.util.List;

/**
 * This node's part of one table's retained index.
 *
 * @param share the snapshots that the index describes, and the job that built it
 */
record IndexEntry(String rulesText, FixedShare share, RetainedIndex index, Resources resources) {
  /**
   * What an index keeps beyond the job that builds it. One task at a time uses it.
   *
   * @param pins keep the files of the indexed snapshots mapped
   */
  record Resources(
      MemoryAccount memory, ScratchDirectory.Space scratchSpace, List<FileCache.Pin> pins) {
    Resources(MemoryAccount memory, ScratchDirectory.Space scratchSpace) {
      this(memory, scratchSpace, new ArrayList<>());
    }

    void release() {
      pins.forEach(FileCache.Pin::close);
      scratchSpace.close();
      memory.close();
    }
  }
}
