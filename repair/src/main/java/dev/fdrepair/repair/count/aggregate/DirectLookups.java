package dev.fdrepair.repair.count.aggregate;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.GroupingCodec;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up groups without a round. The requester calls the owners of its keys, and passes the
 * messages that they return on to the holders. So no worker waits on behalf of another, and a call
 * can be repeated. The pass task owns an instance.
 *
 * <p>A request has, for each grouping, its encoding as a label, and a byte string with pairs of a
 * sender and its {@link MessageType messages}. A response has for each label a flag that it was
 * served, and then the same with destinations.
 */
final class DirectLookups {
  private static final long MAX_MESSAGE_BYTES = 16 << 20;

  /** A call has as many keys as fit into a response at this size. */
  private static final int EXPECTED_SUMMARY_BYTES = 1 << 10;

  private static final int MIN_PARALLEL_KEY_COUNT = 512;

  private final CountContext context;
  private final Map<Grouping, Requester> requesters = new HashMap<>();

  /** This worker's lookups through one endpoint. */
  private static final class Requester {
    final Value label;
    final LookupEndpoint endpoint;

    // The state of the current step.
    final IntArrayList keyIndexes = new IntArrayList();
    final Int2ObjectMap<MessageWriter> messagesByWorker = new Int2ObjectOpenHashMap<>();
    boolean isRefused;

    Requester(Grouping grouping, LookupEndpoint endpoint) {
      label = Value.wrap(GroupingCodec.encodeGrouping(grouping));
      this.endpoint = endpoint;
    }

    void addMessage(int sender, int destination, ByteSlice message) {
      MessageWriter writer =
          messagesByWorker.computeIfAbsent(destination, _ -> new MessageWriter());
      writer.writeVarint(sender);
      writer.writeByteString(message);
    }
  }

  DirectLookups(CountContext context) {
    this.context = context;
  }

  /** Returns the worker index that stands for the requester, which may also be a holder. */
  static int getRequesterIndex(CountContext context) {
    return context.getWorkerCount();
  }

  /** Larger messages are left to the rounds, which divide them. */
  static long getMaxMessageBytes(CountContext context) {
    return Math.min(MAX_MESSAGE_BYTES, GroupingChannel.getMaxRoundBytes(context));
  }

  /** Returns the summary of each key, or null for one that needs a round. */
  List<@Nullable GroupSummary> lookUpGroups(DirectEndpoints available, List<GroupKey> keys) {
    int stepSize =
        Math.toIntExact(
            context.getWorkerCount() * (getMaxMessageBytes(context) / EXPECTED_SUMMARY_BYTES));
    List<@Nullable GroupSummary> summaries = new ArrayList<>(keys.size());
    for (List<GroupKey> step : Lists.partition(keys, stepSize)) {
      summaries.addAll(Arrays.asList(runStep(available, step)));
    }
    return summaries;
  }

  private @Nullable GroupSummary[] runStep(DirectEndpoints available, List<GroupKey> keys) {
    Map<Value, Requester> active = assignKeys(available, keys);
    List<Requester> list = List.copyOf(active.values());
    int self = getRequesterIndex(context);
    runInParallel(
        list,
        keys.size(),
        requester -> {
          requester.isRefused = false;
          requester.endpoint.sendLookups(
              requester.keyIndexes.intStream().mapToObj(keys::get).toList());
          requester
              .endpoint
              .getChannel()
              .drainMessages(self, (message, owner) -> requester.addMessage(self, owner, message));
        });
    for (Map<Integer, byte[]> requests = drainRequests(list);
        !requests.isEmpty();
        requests = drainRequests(list)) {
      context
          .exchange()
          .getRequests()
          .callWorkers(requests)
          .forEach((worker, response) -> readResponse(worker, response, active));
    }
    var summaries = new @Nullable GroupSummary[keys.size()];
    runInParallel(
        list,
        keys.size(),
        requester -> {
          requester.endpoint.receiveMessages();
          List<@Nullable GroupSummary> answers = requester.endpoint.finishLookups();
          for (int index = 0; !requester.isRefused && index < answers.size(); index++) {
            summaries[requester.keyIndexes.getInt(index)] = answers.get(index);
          }
          requester.keyIndexes.clear();
          requester.keyIndexes.trim();
        });
    return summaries;
  }

  /** Returns the requesters that have received a key, by label. */
  private Map<Value, Requester> assignKeys(DirectEndpoints available, List<GroupKey> keys) {
    Map<Value, Requester> active = new LinkedHashMap<>();
    Map<Grouping, Optional<Requester>> requestersByKeyGrouping = new HashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      GroupKey key = keys.get(index);
      Requester requester =
          requestersByKeyGrouping
              .computeIfAbsent(key.grouping(), grouping -> findRequester(available, grouping))
              .orElse(null);
      if (requester != null && requester.endpoint.acceptsKey(key)) {
        if (requester.keyIndexes.isEmpty()) {
          active.put(requester.label, requester);
        }
        requester.keyIndexes.add(index);
      }
    }
    return active;
  }

  private Optional<Requester> findRequester(DirectEndpoints available, Grouping keyGrouping) {
    Grouping grouping = available.findEndpointGrouping(keyGrouping);
    if (!requesters.containsKey(grouping)) {
      available
          .createEndpoint(grouping)
          .ifPresent(endpoint -> requesters.put(grouping, new Requester(grouping, endpoint)));
    }
    return Optional.ofNullable(requesters.get(grouping));
  }

  private Map<Integer, byte[]> drainRequests(List<Requester> list) {
    SortedMap<Integer, MessageWriter> requests = new TreeMap<>();
    long maxBytes = getMaxMessageBytes(context);
    for (Requester requester : list) {
      requester.messagesByWorker.forEach((worker, messages) -> {
        MessageWriter request = requests.computeIfAbsent(worker, _ -> new MessageWriter());
        requester.isRefused |= (long) request.getSize() + messages.getSize() > maxBytes;
        if (!requester.isRefused) {
          request.writeValue(requester.label);
          request.writeByteString(messages);
        }
      });
      requester.messagesByWorker.clear();
    }
    requests.values().removeIf(request -> request.getSize() == 0);
    return new TreeMap<>(Maps.transformValues(requests, MessageWriter::toByteArray));
  }

  private void readResponse(int worker, byte[] response, Map<Value, Requester> active) {
    for (var reader = new MessageReader(response); reader.hasRemaining(); ) {
      Requester requester = Objects.requireNonNull(active.get(reader.readNonNullValue()));
      if (!reader.readBoolean()) {
        requester.isRefused = true;
        continue;
      }
      for (MessageReader messages = reader.readSlice().openReader(); messages.hasRemaining(); ) {
        int destination = messages.readInt();
        if (destination == getRequesterIndex(context)) {
          requester.endpoint.getChannel().addReceivedMessage(worker, messages.readSlice());
        } else {
          requester.addMessage(worker, destination, messages.readSlice());
        }
      }
    }
  }

  private void runInParallel(List<Requester> list, int keyCount, Consumer<Requester> action) {
    context
        .scheduler()
        .runInParallel(
            list.size(),
            keyCount < MIN_PARALLEL_KEY_COUNT ? 1 : list.size(),
            index -> action.accept(list.get(index)));
  }
}
