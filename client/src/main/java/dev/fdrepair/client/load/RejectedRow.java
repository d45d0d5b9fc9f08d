package dev.fdrepair.client.load;

import java.util.List;

/**
 * An input row that cannot be loaded.
 *
 * @param file empty for a source without files
 * @param line the line on which the row starts, or its number in a Parquet file
 * @param cells the row's cells, with the empty string for NULL. Empty once those of the rejected
 *     rows of one machine exceed 16 MiB.
 */
public record RejectedRow(String file, long line, String cause, List<String> cells) {}
