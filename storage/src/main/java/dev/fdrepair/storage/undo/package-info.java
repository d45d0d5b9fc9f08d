/**
 * The undo of a load. Each shard writes a patch from the load's record of row changes and the logs
 * of the later passes. To find the rewrites that spread the load's values, the shards query each
 * other's {@link dev.fdrepair.storage.undo.SupportCounter}.
 */
package dev.fdrepair.storage.undo;
