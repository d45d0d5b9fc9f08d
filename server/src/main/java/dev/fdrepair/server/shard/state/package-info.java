/** A shard's replicated state machine: writes, operations and deduplication. */
package dev.fdrepair.server.shard.state;
