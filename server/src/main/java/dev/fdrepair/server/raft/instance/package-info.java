/** One running instance of the Raft library, and its membership changes. */
package dev.fdrepair.server.raft.instance;
