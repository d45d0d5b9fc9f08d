/**
 * What remains of deleted rows, so that a conditional load can tell a late or repeated event from a
 * newer one. Only the latest tombstone of a key counts, and only while the key has no row.
 */
package dev.fdrepair.storage.tombstone;
