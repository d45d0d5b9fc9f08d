package dev.fdrepair.server.raft.log;

import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.proto.Member;
import io.microraft.RaftEndpoint;

/** A {@link ReplicaId} as MicroRaft's member type, which the public API must not expose. */
public record Endpoint(ReplicaId replica) implements RaftEndpoint {
  public static Endpoint fromMessage(Member member) {
    return new Endpoint(ReplicaId.fromMessage(member));
  }

  public static ReplicaId getReplica(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).replica;
  }

  @Override
  public String getId() {
    return "node-" + replica.node() + "." + replica.generation();
  }
}
