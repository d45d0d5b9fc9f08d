/**
 * The stored form of {@link dev.fdrepair.core.table.RowHistory}: one {@code StoredRowHistory} per
 * row, in a column of its own. It is NULL in a row that is unchanged since a load inserted it.
 *
 * <p>Log positions order a row's writes against markers on one shard. Logical times order them
 * across shards. Only times are visible to a pass.
 *
 * <p>Up to {@code STORAGE_FILE} 7 a cell is the serialized message, which cannot start with a zero
 * byte. Later cells are packed. Their numbers are varints, and most are differences that are 0, so
 * that a symbol table covers long runs of them.
 *
 * <pre>
 * history = 0 writePosition changePosition:position featureBits insertPosition
 *           insertTime insertedByClient stampCount stamp* cellCount cell*
 * stamp   = position columns:bytes
 * cell    = column changePosition:position replacedWritePosition:position
 *           otherFields:bytes changeCount change*       otherFields is a StoredCellHistory
 * change  = origin*8+flags [oldValue:bytes] [newValue:bytes] time
 * </pre>
 *
 * <p>A position is 0, or 1 plus its zigzag distance from writePosition. A time is the zigzag
 * difference from the preceding change's, or from insertTime. The flags are 1 for an old value, 2
 * for a new value and 4 for a new NULL.
 */
package dev.fdrepair.storage.history;
