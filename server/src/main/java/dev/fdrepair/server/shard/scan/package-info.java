/** Serves scans and index lookups from a shard's snapshots. */
package dev.fdrepair.server.shard.scan;
