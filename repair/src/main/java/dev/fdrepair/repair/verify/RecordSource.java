package dev.fdrepair.repair.verify;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A part of one worker's records. It can be read any number of times. */
@FunctionalInterface
interface RecordSource {
  /** Starts a read, which owns {@code workspace} until it ends. */
  Cursor openCursor(BatchGroups workspace);

  /** One read of a source. One thread at a time uses it. */
  @FunctionalInterface
  interface Cursor {
    /** The usual size of a block's tuples. */
    int BLOCK_BYTES = 16 << 10;

    /** Adds the next block, which may be empty, to {@code output}. Returns false after the last. */
    boolean writeBlock(Sink output);
  }

  /** Receives records with their key hashes. A record is valid during the call. */
  @FunctionalInterface
  interface Sink {
    void addRecord(GroupRecord record);

    /** Returns a test of the key hashes that this sink keeps, or null if it keeps all. */
    default @Nullable LongPredicate findKeyFilter() {
      return null;
    }
  }
}
