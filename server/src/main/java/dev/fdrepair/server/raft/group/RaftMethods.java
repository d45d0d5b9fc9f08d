package dev.fdrepair.server.raft.group;

import com.google.protobuf.Empty;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.Fence;
import dev.fdrepair.server.raft.proto.FenceTicket;
import dev.fdrepair.server.raft.proto.FenceTicketRequest;
import dev.fdrepair.server.raft.proto.LivenessCheck;
import dev.fdrepair.server.raft.proto.Probe;
import dev.fdrepair.server.raft.proto.Report;
import dev.fdrepair.server.raft.proto.TermCheck;

/** The remote procedures between the replicas of a group. */
public final class RaftMethods {
  public static final Method<Envelope, Empty> DELIVER =
      Method.of("raft.deliver", Role.NODE, Envelope.parser(), Empty.parser());
  public static final Method<Envelope, Envelope> APPEND =
      Method.of("raft.append", Role.NODE, Envelope.parser(), Envelope.parser());
  public static final Method<TermCheck, Empty> CHECK_TERM =
      Method.of("raft.checkTerm", Role.NODE, TermCheck.parser(), Empty.parser());
  public static final Method<LivenessCheck, Empty> CHECK_LIVENESS =
      Method.of("raft.checkLiveness", Role.NODE, LivenessCheck.parser(), Empty.parser());
  public static final Method<Probe, Report> PROBE =
      Method.of("raft.probe", Role.NODE, Probe.parser(), Report.parser());

  public static final Method<Empty, Empty> PING =
      Method.of("raft.ping", Role.NODE, Empty.parser(), Empty.parser());
  public static final Method<FenceTicketRequest, FenceTicket> ISSUE_FENCE_TICKET =
      Method.of(
          "raft.issueFenceTicket", Role.NODE, FenceTicketRequest.parser(), FenceTicket.parser());
  public static final Method<Fence, Empty> STORE_FENCE =
      Method.of("raft.storeFence", Role.NODE, Fence.parser(), Empty.parser());
  public static final Method<Fence, Empty> CHECK_FENCE =
      Method.of("raft.checkFence", Role.NODE, Fence.parser(), Empty.parser());
  public static final Method<Fence, Empty> CHECK_FENCE_OWNER =
      Method.of("raft.checkFenceOwner", Role.NODE, Fence.parser(), Empty.parser());
  public static final Method<Fence, Empty> DROP_FENCE =
      Method.of("raft.dropFence", Role.NODE, Fence.parser(), Empty.parser());

  private RaftMethods() {}
}
