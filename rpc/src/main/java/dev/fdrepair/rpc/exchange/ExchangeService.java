package dev.fdrepair.rpc.exchange;

import com.google.protobuf.BoolValue;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.proto.ExchangeAcknowledgement;
import dev.fdrepair.rpc.proto.ExchangeChunk;
import dev.fdrepair.rpc.proto.HostTimes;
import dev.fdrepair.rpc.proto.JobSetup;
import dev.fdrepair.rpc.proto.LogChunk;
import dev.fdrepair.rpc.proto.LogRequest;
import dev.fdrepair.rpc.proto.PeerRequest;
import dev.fdrepair.rpc.proto.WorkerRequests;
import dev.fdrepair.rpc.proto.WorkerResponses;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToDoubleFunction;

/** A node's end of all exchanges. It routes received chunks to their mailboxes. Thread-safe. */
public final class ExchangeService {
  static final Method<ExchangeChunk, ExchangeAcknowledgement> DELIVER =
      Method.of(
              "exchange.deliver",
              Role.NODE,
              ExchangeChunk.parser(),
              ExchangeAcknowledgement.parser())
          .withTrafficClass(TrafficClass.PASS);

  /** The sender of a chunk without data awaits the receiver's message with the same tag. */
  static final Method<ExchangeChunk, Empty> REPEAT =
      Method.of("exchange.repeat", Role.NODE, ExchangeChunk.parser(), Empty.parser())
          .withTrafficClass(TrafficClass.PASS);

  static final Method<PeerRequest, BytesValue> REQUEST =
      Method.of("exchange.request", Role.NODE, PeerRequest.parser(), BytesValue.parser())
          .withTrafficClass(TrafficClass.PASS);

  static final Method<WorkerRequests, WorkerResponses> CALL_WORKERS =
      Method.of(
              "exchange.callWorkers", Role.NODE, WorkerRequests.parser(), WorkerResponses.parser())
          .withTrafficClass(TrafficClass.PASS);

  static final Method<LogRequest, LogChunk> READ_LOG =
      Method.of("exchange.readLog", Role.NODE, LogRequest.parser(), LogChunk.parser())
          .withTrafficClass(TrafficClass.PASS);

  /** Takes the id of an exchange. */
  static final Method<Int64Value, HostTimes> GET_TIMES =
      Method.of("exchange.getTimes", Role.NODE, Int64Value.parser(), HostTimes.parser())
          .withTrafficClass(TrafficClass.PASS);

  /** Takes the id of an exchange. */
  static final Method<Int64Value, JobSetup> GET_SETUP =
      Method.of("exchange.getSetup", Role.NODE, Int64Value.parser(), JobSetup.parser())
          .withTrafficClass(TrafficClass.PASS);

  /** Takes the id of an exchange, and responds whether the caller may start a standby. */
  static final Method<Int64Value, BoolValue> ADMIT_STANDBY =
      Method.of("exchange.admitStandby", Role.NODE, Int64Value.parser(), BoolValue.parser())
          .withTrafficClass(TrafficClass.PASS);

  /** How long chunks from faster peers are kept for an exchange that this node has not opened. */
  private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(10);

  /** How long late chunks of a closed exchange are recognized and discarded. */
  private static final Duration CLOSED_RETENTION = Duration.ofMinutes(10);

  private final Scheduler scheduler;
  private final MemoryBudget memory;
  private final Transport transport;
  private final PayloadCodec codec;
  private final Map<Long, Mailbox> mailboxes = new ConcurrentHashMap<>();
  private final Map<Long, MessageSender> senders = new ConcurrentHashMap<>();

  /** {@code compresses} is worthwhile unless all workers share a machine. */
  public ExchangeService(
      Scheduler scheduler,
      MemoryBudget memory,
      Transport transport,
      Dispatcher dispatcher,
      boolean compresses) {
    codec = new PayloadCodec(scheduler, compresses);
    this.memory = memory;
    this.scheduler = scheduler;
    this.transport = transport;
    dispatcher.register(DELIVER, this::deliverChunk);
    dispatcher.register(REQUEST, this::answerRequest);
    dispatcher.register(REPEAT, this::repeatMessage);
    dispatcher.register(
        CALL_WORKERS,
        request ->
            getWorkerHost(request.getExchangeId()).thenCompose(host -> host.callWorkers(request)));
    dispatcher.register(
        READ_LOG,
        request ->
            getWorkerHost(request.getExchangeId()).thenCompose(host -> host.readLog(request)));
    dispatcher.register(
        GET_TIMES, id -> getWorkerHost(id.getValue()).thenApply(LogicalWorkers::describeTimes));
    dispatcher.register(
        GET_SETUP, id -> getWorkerHost(id.getValue()).thenApply(LogicalWorkers::getSetup));
    dispatcher.register(
        ADMIT_STANDBY,
        id -> getWorkerHost(id.getValue()).thenApply(host -> BoolValue.of(host.admitStandby())));
  }

  /**
   * Opens this node's end of an exchange.
   *
   * @param exchangeId the same on every worker, and never reused by another attempt
   * @param workerNodeIds the node of each worker; a node has at most one worker
   */
  public NetworkExchange openExchange(
      long exchangeId, List<Integer> workerNodeIds, int workerIndex) {
    return openExchange(exchangeId, workerNodeIds, workerIndex, _ -> 0, new RoundTrace());
  }

  /** Whether this process has opened the exchange, which it can do only once. */
  public boolean hasOpened(long exchangeId) {
    Mailbox mailbox = mailboxes.get(exchangeId);
    return mailbox != null && mailbox.isOpened();
  }

  /** All workers pass the same {@code speedsByNode}. The fastest nodes forward small rounds. */
  NetworkExchange openExchange(
      long exchangeId,
      List<Integer> workerNodeIds,
      int workerIndex,
      IntToDoubleFunction speedsByNode,
      RoundTrace trace) {
    Mailbox mailbox = getMailbox(exchangeId);
    mailbox.markOpened();
    var workers = new WorkerGroup(exchangeId, List.copyOf(workerNodeIds), workerIndex);
    var sender = new MessageSender(workers, new ChunkSender(scheduler, transport, mailbox));
    senders.put(exchangeId, sender);
    mailbox.addCloseListener(_ -> senders.remove(exchangeId));
    var exchange =
        new NetworkExchange(
            this, scheduler, transport, workers, sender, mailbox, codec, trace, speedsByNode);
    exchange.connectHubs();
    exchange.scheduleSenderPings();
    exchange.scheduleRepeatRequests();
    return exchange;
  }

  private CompletableFuture<ExchangeAcknowledgement> deliverChunk(ExchangeChunk chunk) {
    getMailbox(chunk.getExchangeId()).addChunk(chunk);
    return CompletableFuture.completedFuture(ExchangeAcknowledgement.getDefaultInstance());
  }

  private CompletableFuture<Empty> repeatMessage(ExchangeChunk request) {
    MessageSender sender = senders.get(request.getExchangeId());
    if (sender != null) {
      sender.repeatMessage(request.getSenderIndex(), request.getTag());
    }
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private CompletableFuture<BytesValue> answerRequest(PeerRequest request) {
    return getMailbox(request.getExchangeId())
        .getRequestServer()
        .submitRequest(request.getInterval(), request.getData().toByteArray())
        .thenApply(response -> BytesValue.of(UnsafeByteOperations.unsafeWrap(response)));
  }

  private CompletableFuture<LogicalWorkers> getWorkerHost(long exchangeId) {
    return getMailbox(exchangeId).getWorkerHost();
  }

  private Mailbox getMailbox(long exchangeId) {
    return mailboxes.computeIfAbsent(
        exchangeId,
        _ -> {
          var mailbox = new Mailbox(scheduler, memory.openAccount(MemoryPool.JOBS));
          mailbox.addCloseListener(
              _ -> scheduler.schedule(CLOSED_RETENTION, () -> mailboxes.remove(exchangeId)));
          scheduler.schedule(OPEN_TIMEOUT, mailbox::closeIfUnopened);
          return mailbox;
        });
  }
}
