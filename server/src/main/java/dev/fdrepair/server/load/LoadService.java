package dev.fdrepair.server.load;

import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.load.InputLayout;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.NodeCalls;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.SourceTag;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.AwaitCompactionRequest;
import dev.fdrepair.client.load.proto.DescribeSourceRequest;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.NearDuplicateRequest;
import dev.fdrepair.client.load.proto.NearDuplicateResponse;
import dev.fdrepair.client.load.proto.OpenShardRequest;
import dev.fdrepair.client.load.proto.OpenShardResponse;
import dev.fdrepair.client.load.proto.SourceDescription;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Serves the requests of bulk loads. It keeps the latest attempt of each table's load in memory,
 * until the controller has decided that load. Thread-safe.
 */
public final class LoadService {
  private static final Duration DECISION_POLL_INTERVAL = Duration.ofSeconds(2);

  /** Lengthens the interval by node id, which bounds and staggers the polls of a large cluster. */
  private static final Duration POLL_INTERVAL_PER_NODE_ID = Duration.ofMillis(100);

  /** Short, because a call probes all of the controller's replicas for as long as it waits. */
  private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(1);

  private static final Comparator<AttemptId> ATTEMPT_ORDER =
      Comparator.comparingLong(AttemptId::getOperationId).thenComparingInt(AttemptId::getAttempt);

  private final LoadContext context;
  private final Map<Long, LoadAttempt> attemptsByTableId = new ConcurrentHashMap<>();

  public LoadService(
      Environment environment,
      Transport transport,
      int nodeId,
      ControllerClient controller,
      ShardHost shards) {
    context =
        new LoadContext(
            nodeId,
            new NodeCalls(environment.scheduler(), transport),
            controller,
            shards,
            environment.memory());
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        LoadMethods.DESCRIBE_SOURCE,
        request ->
            context.readSource(request.getSource(), source -> describeSource(source, request)));
    dispatcher.register(LoadMethods.OPEN_SHARD, this::openShard);
    dispatcher.register(
        LoadMethods.APPEND_BLOCK,
        request -> getShardLoad(request.getId(), request.getShard()).appendBlock(request));
    dispatcher.register(
        LoadMethods.SEND_PART, request -> joinAttempt(request.getPlan()).sendPart(request));
    dispatcher.register(
        LoadMethods.FINISH_SHARD,
        request -> getShardLoad(request.getId(), request.getShard()).finish(request));
    dispatcher.register(
        LoadMethods.RECOUNT,
        request ->
            getShardLoad(request.getId(), request.getShard())
                .recountEffect(request.getTableVersion()));
    dispatcher.register(LoadMethods.FIND_NEAR_DUPLICATES, this::findNearDuplicates);
    dispatcher.register(LoadMethods.AWAIT_COMPACTION, this::awaitCompaction);
  }

  private CompletableFuture<Empty> awaitCompaction(AwaitCompactionRequest request) {
    return context
        .shards()
        .getLocalShard(request.getShard())
        .awaitLoadCompaction(
            request.getTableId(), request.getTableVersion(), LoadMethods.COMPACTION_TIMEOUT)
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<NearDuplicateResponse> findNearDuplicates(
      NearDuplicateRequest request) {
    return context
        .shards()
        .getLocalShard(request.getShard())
        .getStoreForLoad(request.getId())
        .thenCompose(store -> joinAnyAttempt(request.getId()).findNearDuplicates(request, store));
  }

  /** Returns whichever attempt of the load this node has. A new leader of a shard may have none. */
  private synchronized LoadAttempt joinAnyAttempt(AttemptId id) {
    LoadAttempt attempt = attemptsByTableId.get(id.getTableId());
    return attempt != null && attempt.getId().getOperationId() == id.getOperationId()
        ? attempt
        : joinAttempt(LoadPlan.newBuilder().setId(id).build());
  }

  private SourceDescription describeSource(RowSource source, DescribeSourceRequest request) {
    String prefix = "node " + context.nodeId() + ": ";
    if (request.hasSourceTag()) {
      SourceTag tag = SourceTag.unpackTag(request.getSourceTag());
      return SourceDescription.newBuilder()
          .setLocation(prefix + source.describePosition(tag.split(), tag.position()))
          .build();
    }
    SourceDescription.Builder description = InputLayout.describeSource(source);
    description
        .getFilesBuilderList()
        .forEach(file -> file.setHeaderLocation(prefix + file.getHeaderLocation()));
    return description.setLocation(prefix + description.getLocation()).build();
  }

  private CompletableFuture<OpenShardResponse> openShard(OpenShardRequest request) {
    AttemptId id = request.getPlan().getId();
    LocalShard shard = context.shards().getLocalShard(request.getShard());
    // A first attempt opens all shards at once, directly after the controller has begun the load.
    CompletableFuture<Boolean> decision =
        id.getAttempt() == 1
            ? CompletableFuture.completedFuture(false)
            : fetchOutcome(id).thenApply(outcome -> outcome != Outcome.UNDECIDED);
    return decision
        .thenCompose(isDecided -> {
          if (isDecided) {
            throw new FdRepairException(ErrorCode.ABORTED, "the controller has aborted the load");
          }
          return shard.getStoreForLoad(id);
        })
        .thenApply(store -> {
          joinAttempt(request.getPlan())
              .openShard(request.getShard(), () -> new ShardLoad(context, request, shard, store));
          return OpenShardResponse.newBuilder().setNodeId(context.nodeId()).build();
        });
  }

  /** Returns the attempt of {@code plan}, which replaces any earlier attempt on its table. */
  private synchronized LoadAttempt joinAttempt(LoadPlan plan) {
    AttemptId id = plan.getId();
    LoadAttempt current = attemptsByTableId.get(id.getTableId());
    if (current != null) {
      if (current.getId().equals(id)) {
        return current;
      }
      if (ATTEMPT_ORDER.compare(current.getId(), id) > 0) {
        throw new FdRepairException(ErrorCode.FENCED, "a later load attempt has begun");
      }
      current.cancel();
    }
    var attempt = new LoadAttempt(context, id);
    attemptsByTableId.put(id.getTableId(), attempt);
    scheduleDecisionPoll(attempt);
    return attempt;
  }

  private ShardLoad getShardLoad(AttemptId id, int shard) {
    return Optional.ofNullable(attemptsByTableId.get(id.getTableId()))
        .filter(attempt -> attempt.getId().equals(id))
        .flatMap(attempt -> attempt.findShard(shard))
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.UNAVAILABLE,
                "node %d has no open load of shard %d".formatted(context.nodeId(), shard)));
  }

  private void scheduleDecisionPoll(LoadAttempt attempt) {
    Duration interval =
        DECISION_POLL_INTERVAL.plus(POLL_INTERVAL_PER_NODE_ID.multipliedBy(context.nodeId()));
    context.getScheduler().schedule(interval, () -> discardIfDecided(attempt));
  }

  private void discardIfDecided(LoadAttempt attempt) {
    Futures.onCompletion(
        fetchOutcome(attempt.getId()),
        (outcome, failure) -> {
          if (failure == null ? outcome == Outcome.UNDECIDED : failure.getCode().isRetryable()) {
            scheduleDecisionPoll(attempt);
          } else if (outcome == Outcome.COMMITTED && attempt.hasShard(ShardLoad::needsRecount)) {
            discardAfterRecount(attempt);
          } else {
            discardAttempt(attempt);
          }
        });
  }

  /** The client can start a recount for as long as its pin lasts. */
  private void discardAfterRecount(LoadAttempt attempt) {
    context
        .getScheduler()
        .schedule(
            ControllerClient.PIN_LEASE_DURATION,
            () -> {
              if (attempt.hasShard(ShardLoad::isRecounting)) {
                discardAfterRecount(attempt);
              } else {
                discardAttempt(attempt);
              }
            });
  }

  private synchronized void discardAttempt(LoadAttempt attempt) {
    attemptsByTableId.remove(attempt.getId().getTableId(), attempt);
    attempt.cancel();
  }

  private CompletableFuture<Outcome> fetchOutcome(AttemptId id) {
    return context
        .controller()
        .callLeader(
            ControllerMethods.GET_DECISION,
            OperationId.newBuilder().setId(id.getOperationId()).build(),
            DECISION_TIMEOUT)
        .thenApply(OperationDecision::getOutcome);
  }
}
