/**
 * The stored form of {@link dev.fdrepair.core.table.RowHistory}: one {@code StoredRowHistory} per
 * row, in a column of its own. It is NULL in a row that is unchanged since a load inserted it.
 *
 * <p>Log positions order a row's writes against markers on one shard. Logical times order them
 * across shards. Only times are visible to a pass.
 */
package dev.fdrepair.storage.history;
