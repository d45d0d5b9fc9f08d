/** A replica's durable Raft log, and the encoding of its entries. */
package dev.fdrepair.server.raft.log;
