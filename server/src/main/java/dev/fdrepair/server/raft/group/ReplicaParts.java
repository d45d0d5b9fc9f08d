package dev.fdrepair.server.raft.group;

import dev.fdrepair.server.files.FileStore;
import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.StateMachine;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;

/**
 * The parts of a replica that outlive its restarts.
 *
 * @param directory the directory that holds all of the replica's data
 * @param pacesRequests the latest result of {@link StateMachine#pacesRequests}, for other threads
 * @param acknowledgementListener receives the node of each follower that is the first to store a
 *     command
 */
public record ReplicaParts<R>(
    GroupContext context,
    ReplicaId id,
    Path directory,
    Peers peers,
    FileStore files,
    StateMachine<R> stateMachine,
    AtomicBoolean pacesRequests,
    IntConsumer acknowledgementListener) {}
