/**
 * The stored form of {@link dev.fdrepair.core.table.RowHistory}: one {@code StoredRowHistory} per
 * row, in a column of its own. It is NULL in a row that is unchanged since a load inserted it.
 *
 * <p>Log positions order a row's writes against markers on one shard. Logical times order them
 * across shards. Only times are visible to a pass.
 *
 * <p>Up to {@code STORAGE_FILE} 7 a cell is the serialized message, which cannot start with the
 * byte 0 or 1. Later cells are packed. Their numbers are varints, and most are differences that are
 * 0. The replaced values come last, so that a column can store the rest once for all rows that a
 * load has changed alike.
 *
 * <pre>
 * history = 1 fieldsLength fields valueBytes | 0 fields
 * fields  = writePosition changePosition:position featureBits insertPosition
 *           insertTime insertedByClient stampCount stamp* cellCount cell*
 * stamp   = position columns:bytes
 * cell    = column changePosition:position replacedWritePosition:position
 *           otherFields:bytes changeCount change*       otherFields is a StoredCellHistory
 * change  = origin*8+flags [oldValue:length] [newValue:length] time
 * </pre>
 *
 * <p>A position is 0, or 1 plus its zigzag distance from writePosition. A time is the zigzag
 * difference from the preceding change's, or from insertTime. The flags are 1 for an old value, 2
 * for a new value and 4 for a new NULL. In the form that starts with 0, which is only read, a
 * value's bytes follow its length.
 */
package dev.fdrepair.storage.history;
