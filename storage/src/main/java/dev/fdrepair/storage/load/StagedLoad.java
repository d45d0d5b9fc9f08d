package dev.fdrepair.storage.load;

import java.util.List;

/**
 * The fsynced files of one shard's part of a bulk load.
 *
 * @param fileName the argument for {@link TableStore#stageLoad}
 * @param files every file that a replica needs, including {@code fileName}
 * @param rowCount the number of rows after the removal of duplicates
 */
public record StagedLoad(String fileName, List<String> files, long rowCount) {}
