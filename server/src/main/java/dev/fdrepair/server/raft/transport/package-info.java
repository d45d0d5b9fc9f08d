/** Sends, receives and paces the Raft library's messages. */
package dev.fdrepair.server.raft.transport;
