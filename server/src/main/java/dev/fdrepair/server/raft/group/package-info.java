/** What the parts of one replica share: context, peers, timing and RPC methods. */
package dev.fdrepair.server.raft.group;
