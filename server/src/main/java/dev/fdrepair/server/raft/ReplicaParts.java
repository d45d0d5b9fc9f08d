package dev.fdrepair.server.raft;

import dev.fdrepair.server.files.FileStore;
import java.nio.file.Path;

/**
 * The parts of a replica that outlive its restarts.
 *
 * @param directory the directory that holds all of the replica's data
 */
record ReplicaParts<R>(
    GroupContext context,
    ReplicaId id,
    Path directory,
    Peers peers,
    FileStore files,
    StateMachine<R> stateMachine) {}
