package dev.fdrepair.repair.verify;

/** A part of one worker's records of one scope. It can be read any number of times. */
@FunctionalInterface
interface RecordSource {
  /** Starts a read, which owns {@code workspace} until it ends. */
  Cursor openCursor(BatchGroups workspace);

  /** One read of a source. One thread at a time uses it. */
  @FunctionalInterface
  interface Cursor {
    /** Adds the next block of records to {@code output}, and returns whether more remain. */
    boolean writeBlock(RecordBuffer output);
  }
}
