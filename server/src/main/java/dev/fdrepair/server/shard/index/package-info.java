/**
 * Global indexes, which map the values of an indexed column to the shards that have them. Each
 * shard's leader keeps the part for one range of hashes in memory. See
 * journal/design/global-indexes.md.
 */
package dev.fdrepair.server.shard.index;
