package dev.fdrepair.server.job;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.exchange.Membership;
import dev.fdrepair.server.job.proto.DelegatedCalls;
import dev.fdrepair.server.job.proto.DelegatedResponses;
import dev.fdrepair.server.job.proto.FinishRequest;
import dev.fdrepair.server.job.proto.Incarnation;
import dev.fdrepair.server.job.proto.JobId;
import dev.fdrepair.server.job.proto.JobMembership;
import dev.fdrepair.server.job.proto.PollRequest;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.UnreachableHost;
import dev.fdrepair.server.job.proto.WorkerStatus;
import dev.fdrepair.server.job.proto.WorkerTraffic;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The methods of {@code job.proto}, all of which are idempotent. */
final class JobMethods {
  static final Method<Empty, Incarnation> GET_INCARNATION =
      defineMethod("job.getIncarnation", Empty.parser(), Incarnation.parser());

  /** Starts the worker and responds with its status at once. */
  static final Method<StartJobRequest, WorkerStatus> START =
      defineMethod("job.start", StartJobRequest.parser(), WorkerStatus.parser());

  /** Responds when the worker ends, or else after a short time with its phase. */
  static final Method<PollRequest, WorkerStatus> POLL =
      defineMethod("job.poll", PollRequest.parser(), WorkerStatus.parser());

  /** Cancels the worker if it still runs, and releases its result. */
  static final Method<FinishRequest, WorkerTraffic> FINISH =
      defineMethod("job.finish", FinishRequest.parser(), WorkerTraffic.parser());

  /** Fails the worker's exchange, and responds with its status once it has ended. */
  static final Method<JobId, WorkerStatus> STOP =
      defineMethod("job.stop", JobId.parser(), WorkerStatus.parser());

  /** Responds with the request that started the worker, or fails with NOT_FOUND. */
  static final Method<JobId, StartJobRequest> DESCRIBE =
      defineMethod("job.describe", JobId.parser(), StartJobRequest.parser());

  /** Sent to the coordinator, without a response, for as long as it is true. */
  static final Method<UnreachableHost, Empty> REPORT_UNREACHABLE =
      defineMethod("job.reportUnreachable", UnreachableHost.parser(), Empty.parser());

  /** See {@link JobDelegates}. */
  static final Method<DelegatedCalls, DelegatedResponses> DELEGATE =
      defineMethod("job.delegate", DelegatedCalls.parser(), DelegatedResponses.parser());

  private JobMethods() {}

  /** These calls use the exchange's connections, which are open before a large job starts. */
  private static <Q extends MessageLite, R extends MessageLite> Method<Q, R> defineMethod(
      String name, Parser<Q> requestParser, Parser<R> responseParser) {
    return Method.of(name, Role.NODE, requestParser, responseParser)
        .withTrafficClass(TrafficClass.PASS);
  }

  static JobMembership toMessage(Membership membership) {
    return JobMembership.newBuilder()
        .addAllChangedNodes(membership.changedNodes())
        .setRebalanceCount(membership.rebalanceCount())
        .build();
  }

  static Membership fromMessage(JobMembership message) {
    return Membership.of(message.getChangedNodesList(), message.getRebalanceCount());
  }

  /** Returns the node of each worker, in order of worker index. */
  static List<Integer> listWorkerNodes(StartJobRequest request) {
    Set<Integer> excludedNodes = new HashSet<>(request.getExcludedNodesList());
    return IntStream.range(0, request.getNodeCount())
        .filter(node -> !excludedNodes.contains(node))
        .boxed()
        .toList();
  }
}
