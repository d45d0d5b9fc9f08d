/** Starts, stops and maintains the replicas of a node, and serves their requests. */
package dev.fdrepair.server.raft.lifecycle;
