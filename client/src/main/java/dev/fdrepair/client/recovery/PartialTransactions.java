package dev.fdrepair.client.recovery;

import java.util.List;
import java.util.SortedSet;

/**
 * The transactions that some shards have applied, and that the survivor of another lacks.
 *
 * @param transactions in order of time
 * @param isComplete false if the shards no longer remember all that a survivor can have missed, or
 *     if some shard has not answered
 */
public record PartialTransactions(List<Transaction> transactions, boolean isComplete) {
  /**
   * {@code timeMillis} is its start by the client's clock. {@code parts} are those of the shards
   * that know of {@code missingShards}.
   */
  public record Transaction(long timeMillis, SortedSet<Integer> missingShards, List<Part> parts) {}

  /** The rows that one shard has in one table. {@code firstKey} is empty if that key is long. */
  public record Part(int shard, long tableId, int rowCount, List<String> firstKey) {}
}
