/** Keeps a replica with an old or empty disk from voting or answering early. */
package dev.fdrepair.server.raft.fence;
