/** Sends requests to the current leader of a Raft group, and maps rows to shards. */
package dev.fdrepair.client.routing;
