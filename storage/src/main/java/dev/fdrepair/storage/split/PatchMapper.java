package dev.fdrepair.storage.split;

import com.google.protobuf.ByteString;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.log.LogArchive;
import java.util.List;
import java.util.Optional;

/** Derives each child's patches, which are also its rewrite logs, and their superseded flags. */
interface PatchMapper {
  /** Names the checkpoint to which the patches of the following calls belong. */
  default void setManifest(ByteString manifest) {}

  /** Returns each child's file, which exists even if it has no entry. */
  List<String> splitPatch(String name);

  /** Like {@link #splitPatch}, for the file that the operation with {@code operationId} staged. */
  default List<String> splitLog(long operationId, String name) {
    return splitPatch(name);
  }

  boolean hasEntries(String patchName, int child);

  ByteString selectFlags(String patchName, ByteString flags, int child);

  List<String> splitFlagFile(String patchName, String name);

  /** Returns the part of a record of a {@link LogArchive}, unless that is empty. */
  Optional<ArchiveRecord> selectArchivedLog(LogArchive archive, ArchiveRecord record, int child);
}
