/**
 * The shards: Raft groups that each hold one hash partition of every table.
 *
 * <p>{@link dev.fdrepair.server.shard.ShardHost} owns a node's replicas and their services. A row
 * write is one log command. An operation is up to four: begin (the marker), stage, prepare and
 * finish, which a coordinator sends through {@link dev.fdrepair.server.shard.ShardOperations}.
 * {@code shard.proto} specifies the commands and the checkpoint; both carry a format version.
 */
package dev.fdrepair.server.shard;
