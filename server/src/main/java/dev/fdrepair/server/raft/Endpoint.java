package dev.fdrepair.server.raft;

import dev.fdrepair.server.raft.proto.Member;
import io.microraft.RaftEndpoint;

/** A {@link ReplicaId} as MicroRaft's member type, which the public API must not expose. */
record Endpoint(ReplicaId replica) implements RaftEndpoint {
  static Endpoint fromMessage(Member member) {
    return new Endpoint(ReplicaId.fromMessage(member));
  }

  static ReplicaId getReplica(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).replica;
  }

  @Override
  public String getId() {
    return "node-" + replica.node() + "." + replica.generation();
  }
}
