package dev.fdrepair.storage.history;

/**
 * When something was written.
 *
 * @param position the position in the shard's log
 * @param time the cluster's logical time; 0 for a load or a patch of format version 1
 */
public record WriteStamp(long position, long time) {
  public static final WriteStamp NONE = new WriteStamp(0, 0);
}
