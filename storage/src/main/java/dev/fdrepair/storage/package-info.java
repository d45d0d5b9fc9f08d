/**
 * One table's data on one shard replica. {@link dev.fdrepair.storage.TableStore} is the entry
 * point.
 *
 * <p>The table at any log position is a <em>layer stack</em>: a <em>base</em> of segments in which
 * each key has at most one live row, below <em>overlays</em> in log order. An overlay is a
 * memtable, a committed load or a committed patch. Everything but the newest memtable is immutable,
 * so a snapshot is a reference to a stack and a commit appends one overlay. A point read passes the
 * base row through each overlay. A scan or a compaction <em>merges</em> the stack, one overlay at a
 * time: changed cells become {@linkplain dev.fdrepair.storage.delta deltas} of their segments, and
 * inserted rows new segments.
 *
 * <p>Files have the framing of {@link dev.fdrepair.storage.file}, and their metadata is specified
 * in {@code storage.proto}. A name is 128 random bits and an extension.
 *
 * <ul>
 *   <li>{@code .segment}: one {@linkplain dev.fdrepair.storage.segment segment} with the table's
 *       columns and a last column of {@code StoredRowHistory}, which is NULL in loaded rows.
 *   <li>{@code .patch}: segments with one row per rewrite: old value, new value, ids, {@code
 *       StoredRewriteCause}, {@code StoredVotes} and the key columns. The rewrites of one key are
 *       adjacent. The ids are big-endian: the class id (8 bytes), and from version 2 on the
 *       decision id (8), its confidence (a float) and, for a spread edit, its time (8). In version
 *       2, one section per decision block follows the segments. The server defines their content,
 *       which changed in version 4.
 *   <li>{@code .delta}: one {@linkplain dev.fdrepair.storage.delta delta} for each of several
 *       segments.
 *   <li>{@code .index}: {@linkplain dev.fdrepair.storage.index indexes} of one segment.
 *   <li>{@code .tombstones}: one segment with a {@code StoredTombstone} and the key columns for
 *       each {@linkplain dev.fdrepair.storage.tombstone deleted row}.
 *   <li>{@code .archive}: an {@linkplain dev.fdrepair.storage.archive archive} of old rewrite logs.
 *   <li>{@code .changes}: an archive of {@linkplain dev.fdrepair.storage.change row changes}.
 *   <li>{@code .list}, {@code .memtable} and {@code .superseded}: metadata only. From version 9 on,
 *       a small load has its list in the metadata of its only segment.
 * </ul>
 */
package dev.fdrepair.storage;
