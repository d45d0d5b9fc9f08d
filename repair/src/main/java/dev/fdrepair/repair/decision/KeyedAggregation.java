package dev.fdrepair.repair.decision;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates lists of records by violation over all batches and workers, where the result needs all
 * of a violation's records at once. Requests and replies are kept encoded, so that they can spill.
 * The pass task owns an instance.
 *
 * <p>Few requests are <em>gathered</em> on all workers, within a reduction. Otherwise each goes to
 * its <em>resolver</em>, in two rounds for each <em>key range</em>. The first round both chooses
 * the route and, in the expectation of one key range, sends the requests.
 */
final class KeyedAggregation<T> implements AutoCloseable {
  /** A reduction of so many bytes takes less time than a further round. */
  private static final int MAX_GATHERED_BYTES = 64 << 10;

  /** The heap that an owner needs for each byte of a request. */
  private static final int HEAP_BYTES_PER_REQUEST_BYTE = 16;

  /** The bytes of a record beyond this length are in few objects. */
  private static final long MAX_SHORT_RECORD_BYTES = 1 << 10;

  /** Each such byte is in the message and in the growing buffer of the reply. */
  private static final int HEAP_BYTES_PER_LONG_RECORD_BYTE = 3;

  private static final long MIN_RANGE_BYTES = 1 << 20;

  private static final Reduction<Route> GATHER =
      new Reduction<>(
          new RecordCodec<>(
              (route, writer) -> {
                writer.writeVarint(route.rangeCount);
                writer.writeValue(route.gatheredRequests);
              },
              reader -> new Route(reader.readInt(), reader.readValue())),
          Route::combine);

  /**
   * How the requests are aggregated. Equal on all workers.
   *
   * @param gatheredRequests those of all workers, or null if they are too many
   */
  private record Route(int rangeCount, @Nullable Value gatheredRequests) {
    private Route combine(Route other) {
      return new Route(
          Math.max(rangeCount, other.rangeCount),
          gatheredRequests == null
                  || other.gatheredRequests == null
                  || gatheredRequests.getLength() + other.gatheredRequests.getLength()
                      > MAX_GATHERED_BYTES
              ? null
              : Value.wrap(
                  Bytes.concat(gatheredRequests.getBytes(), other.gatheredRequests.getBytes())));
    }
  }

  /** The encoded lists that have arrived for one key, and then their encoded aggregate. */
  private static final class OwnedKey {
    final List<ByteSlice> lists = new ArrayList<>(2);
    ByteSlice reply = ByteSlice.EMPTY;

    /** The latest worker whose message has the reply, and the reply's index in that message. */
    int lastReceiver = GroupRows.NO_WORKER;

    int replyIndex;
  }

  private final EngineContext context;
  private final RecordCodec<List<T>> codec;
  private final BiFunction<Value, List<T>, List<T>> aggregator;
  private final SlabPool slabs;

  /** A request is a key, followed by an encoded list as a byte string. */
  private final SpillableStringList requests;

  private final SpillableStringList replies;

  // By request.
  private final SpillableLongList keyHashes;
  private final SpillableLongList majorityWorkers;
  private final SpillableLongList replyIndexes;

  /** The first request of each batch. */
  private final IntArrayList batchStarts = new IntArrayList();

  private long requestBytes;
  private boolean usesHashOwners;

  /** Null before the first round. */
  private @Nullable Supplier<Route> sharedRoute;

  /** Carries the requests of the first round. */
  private Channel firstRequests = new Channel();

  /** Whether the first round has sent to the resolvers. It is equal on all workers. */
  private boolean usesResolvers;

  private boolean hasQueuedRequests;

  /**
   * Creates an aggregation without requests.
   *
   * @param aggregator may modify its list, whose order depends on the placement; thread-safe
   */
  KeyedAggregation(
      EngineContext context,
      RecordCodec<T> recordCodec,
      BiFunction<Value, List<T>, List<T>> aggregator) {
    this.context = context;
    this.codec = recordCodec.toListCodec();
    this.aggregator = aggregator;
    slabs = context.slabs().openChild();
    requests = new SpillableStringList(slabs);
    replies = new SpillableStringList(slabs);
    majorityWorkers = new SpillableLongList(slabs);
    keyHashes = new SpillableLongList(slabs);
    replyIndexes = new SpillableLongList(slabs);
  }

  /**
   * Adds one request for each violation of the next batch.
   *
   * @param emitter passes the records of the row with an index to its second argument
   * @param combiner shortens a list without changing any aggregate that includes it
   */
  void addBatch(
      ViolationSet violations,
      BiConsumer<Integer, BiConsumer<Violation, T>> emitter,
      UnaryOperator<List<T>> combiner) {
    batchStarts.add(requests.getSize());
    List<List<T>> lists =
        context.mapInParallel(violations.getViolations().size(), _ -> new ArrayList<>(2));
    BiConsumer<Violation, T> collector =
        (violation, record) -> {
          List<T> records = lists.get(violation.getIndex());
          synchronized (records) {
            records.add(record);
          }
        };
    context.runInParallel(violations.getRows().size(), row -> emitter.accept(row, collector));
    context
        .mapInParallel(
            lists.size(),
            index ->
                encodeRequest(
                    violations.getViolations().get(index).getId(),
                    combiner.apply(lists.get(index))))
        .forEach(this::addRequest);
    violations
        .getViolations()
        .forEach(violation -> majorityWorkers.add(violation.getGroup().getMajorityWorker()));
  }

  /**
   * Adds the records that {@code emitter} passes to its argument, each with a violation id. They
   * belong to no batch and know no resolver, so all workers call this if any may have one.
   */
  void addUnbatchedRecords(Consumer<BiConsumer<Value, T>> emitter) {
    usesHashOwners = true;
    emitter.accept(
        (violationId, record) -> addRequest(encodeRequest(violationId, List.of(record))));
  }

  /**
   * Runs the first round, which includes {@code reductions}. After further records, a second call
   * replaces the first. Collective.
   *
   * @param expectsGathering whether to spare the messages to the resolvers; equal on all workers
   */
  void sendRequests(ReductionBatch reductions, boolean expectsGathering) {
    firstRequests = new Channel();
    hasQueuedRequests = false;
    prepareFirstRound(reductions, expectsGathering, /* isComplete= */ true);
    if (expectsGathering) {
      reductions.reduceAll(context.exchange());
    } else {
      var _ =
          Channel.exchangeMessages(
              context.exchange(), List.of(firstRequests), reductions.attachTo(context.exchange()));
    }
  }

  /**
   * Makes the counter's next round a first round, like {@link #sendRequests}. All workers repeat
   * this until one round has followed a call with {@code isComplete} on each of them.
   *
   * @param isComplete whether this worker has added all of its records
   */
  void attachRequests(boolean expectsGathering, boolean isComplete) {
    prepareFirstRound(context.counter().getNextReductions(), expectsGathering, isComplete);
    if (!expectsGathering) {
      context.counter().attachChannel(firstRequests);
    }
  }

  private void prepareFirstRound(
      ReductionBatch reductions, boolean expectsGathering, boolean isComplete) {
    Route localRoute = createLocalRoute();
    sharedRoute = Suppliers.memoize(reductions.addRecord(GATHER, localRoute)::get);
    usesResolvers = !expectsGathering;
    if (usesResolvers && isComplete && !hasQueuedRequests && localRoute.rangeCount == 1) {
      hasQueuedRequests = true;
      firstRequests.setJobMemory(context.exchange().getMemory());
      queueRequests(0, 1, firstRequests::getWriter);
    }
  }

  private Route getRoute() {
    return Objects.requireNonNull(sharedRoute).get();
  }

  /** Whether {@link #sendRequests} has gathered the requests. It is equal on all workers. */
  boolean isGathered() {
    return getRoute().gatheredRequests != null;
  }

  /** Answers all requests after {@link #sendRequests}, and runs {@code reductions}. Collective. */
  void receiveReplies(ReductionBatch reductions) {
    Route route = getRoute();
    if (route.gatheredRequests != null) {
      Map<Value, OwnedKey> keys = new HashMap<>();
      var reader = new MessageReader(route.gatheredRequests.getBytes());
      while (reader.hasRemaining()) {
        var _ = readRequest(reader, keys);
      }
      for (int index = 0; index < requests.getSize(); index++) {
        Value key = requests.getString(index).openReader().readNonNullValue();
        addReply(index, aggregateLists(key, Objects.requireNonNull(keys.get(key))));
      }
      reductions.reduceAll(context.exchange());
    } else {
      for (int range = 0; range < route.rangeCount; range++) {
        answerRange(range, route.rangeCount, range == 0 ? reductions : new ReductionBatch());
      }
    }
  }

  /** Returns the aggregate for a violation of {@code batch}. Any thread may call this. */
  List<T> getResult(int batch, Violation violation) {
    int reply = (int) replyIndexes.get(batchStarts.getInt(batch) + violation.getIndex());
    return codec.decoder().apply(replies.getString(reply).openReader());
  }

  @Override
  public void close() {
    slabs.releaseAll();
  }

  private Route createLocalRoute() {
    var writer = new MessageWriter();
    for (int index = 0; requestBytes <= MAX_GATHERED_BYTES && index < requests.getSize(); index++) {
      writer.writeRawBytes(requests.getString(index));
    }
    long rangeBytes = Math.max(MIN_RANGE_BYTES, context.getBatchBytes() / 2);
    return new Route(
        (int) (1 + HEAP_BYTES_PER_REQUEST_BYTE * requestBytes / rangeBytes),
        requestBytes <= MAX_GATHERED_BYTES ? Value.wrap(writer.toByteArray()) : null);
  }

  private void queueRequests(int range, int rangeCount, IntFunction<MessageWriter> writers) {
    visitRequests(
        range,
        rangeCount,
        index -> writers.apply(getResolver(index)).writeRawBytes(requests.getString(index)));
  }

  /** Returns each sender's requests, which take a round unless the first one has brought them. */
  private MessageReader[] receiveRequests(int range, int rangeCount) {
    var messages = new MessageReader[context.exchange().getWorkerCount()];
    Arrays.setAll(messages, _ -> ByteSlice.EMPTY.openReader());
    firstRequests.readMessages((reader, sender) -> messages[sender] = reader);
    if (usesResolvers && rangeCount == 1) {
      return messages;
    }
    var outbox = new Outbox(context.exchange());
    queueRequests(range, rangeCount, outbox::getWriter);
    return outbox.exchangeMessages();
  }

  private void visitRequests(int range, int rangeCount, IntConsumer visitor) {
    for (int index = 0; index < requests.getSize(); index++) {
      if (Integer.remainderUnsigned((int) keyHashes.get(index), rangeCount) == range) {
        visitor.accept(index);
      }
    }
  }

  private void answerRange(int range, int rangeCount, ReductionBatch reductions) {
    var outbox = new Outbox(context.exchange());
    try (MemoryAccount memory = context.memory().openChild()) {
      Map<Value, OwnedKey> keys = new HashMap<>();
      List<OwnedKey> receivedKeys = new ArrayList<>();
      var senders = new IntArrayList();
      MessageReader[] messages = receiveRequests(range, rangeCount);
      for (int sender = 0; sender < messages.length; sender++) {
        ByteSlice message = messages[sender].readRemainingBytes();
        memory.reserveBytes(estimateOwnerBytes(message));
        for (MessageReader reader = message.openReader(); reader.hasRemaining(); ) {
          receivedKeys.add(readRequest(reader, keys));
          senders.add(sender);
        }
      }
      List<Map.Entry<Value, OwnedKey>> entries = List.copyOf(keys.entrySet());
      context.runInParallel(
          entries.size(),
          index -> {
            OwnedKey owned = entries.get(index).getValue();
            owned.reply = aggregateLists(entries.get(index).getKey(), owned);
          });
      writeReplies(receivedKeys, senders, outbox);
    }
    readReplies(
        range, rangeCount, outbox.exchangeMessages(reductions.attachTo(context.exchange())));
  }

  /**
   * Replies in the order of the requests, so a reply does not repeat its key. Each batch of a
   * worker may request the same key. The further replies are an empty string and the first's index.
   */
  private void writeReplies(List<OwnedKey> receivedKeys, IntArrayList senders, Outbox outbox) {
    int[] replyCounts = new int[context.exchange().getWorkerCount()];
    for (int index = 0; index < senders.size(); index++) {
      int sender = senders.getInt(index);
      OwnedKey owned = receivedKeys.get(index);
      MessageWriter writer = outbox.getWriter(sender);
      if (owned.lastReceiver == sender) {
        writer.writeByteString(ByteSlice.EMPTY);
        writer.writeVarint(owned.replyIndex);
      } else {
        writer.writeByteString(owned.reply);
        owned.lastReceiver = sender;
        owned.replyIndex = replyCounts[sender];
      }
      replyCounts[sender]++;
    }
  }

  private void readReplies(int range, int rangeCount, MessageReader[] messages) {
    List<IntArrayList> requestsByResolver =
        Stream.generate(IntArrayList::new).limit(messages.length).toList();
    visitRequests(
        range,
        rangeCount,
        index -> {
          int resolver = getResolver(index);
          IntArrayList answeredRequests = requestsByResolver.get(resolver);
          ByteSlice reply = messages[resolver].readSlice();
          if (reply.getLength() == 0) {
            replyIndexes.set(
                index, replyIndexes.get(answeredRequests.getInt(messages[resolver].readInt())));
          } else {
            addReply(index, reply);
          }
          answeredRequests.add(index);
        });
  }

  /**
   * Returns the worker that has half of the selected rows of the violation, or else its hash owner.
   * That caps the load: a resolver of the first kind aggregates about twice its own rows at most.
   */
  private int getResolver(int request) {
    int worker = usesHashOwners ? GroupRows.NO_WORKER : (int) majorityWorkers.get(request);
    return worker == GroupRows.NO_WORKER
        ? context.exchange().getOwner(keyHashes.get(request))
        : worker;
  }

  private static long estimateOwnerBytes(ByteSlice message) {
    long recordCount = 0;
    MessageReader reader = message.openReader();
    while (reader.hasRemaining() && MAX_SHORT_RECORD_BYTES * recordCount < message.getLength()) {
      reader.skipValues(1);
      recordCount += 1L + reader.readSlice().openReader().readInt();
    }
    long shortBytes = Math.min(message.getLength(), MAX_SHORT_RECORD_BYTES * recordCount);
    return HEAP_BYTES_PER_REQUEST_BYTE * shortBytes
        + HEAP_BYTES_PER_LONG_RECORD_BYTE * (message.getLength() - shortBytes);
  }

  private static OwnedKey readRequest(MessageReader reader, Map<Value, OwnedKey> keys) {
    OwnedKey owned = keys.computeIfAbsent(reader.readNonNullValue(), _ -> new OwnedKey());
    owned.lists.add(reader.readSlice());
    return owned;
  }

  private ByteSlice aggregateLists(Value key, OwnedKey owned) {
    List<T> records = new ArrayList<>();
    for (ByteSlice list : owned.lists) {
      records.addAll(codec.decoder().apply(list.openReader()));
    }
    return encodeList(aggregator.apply(key, records));
  }

  private ByteSlice encodeList(List<T> records) {
    var writer = new MessageWriter();
    codec.encoder().accept(records, writer);
    return writer.asSlice();
  }

  private ByteSlice encodeRequest(Value key, List<T> records) {
    var writer = new MessageWriter();
    writer.writeValue(key);
    writer.writeByteString(encodeList(records));
    return writer.asSlice();
  }

  private void addRequest(ByteSlice request) {
    requests.addString(request);
    keyHashes.add(Hashes.mixBits(request.openReader().readValueBytes().hashBytes()));
    replyIndexes.add(0);
    requestBytes += request.getLength();
  }

  private void addReply(int requestIndex, ByteSlice reply) {
    replyIndexes.set(requestIndex, replies.getSize());
    replies.addString(reply);
  }
}
