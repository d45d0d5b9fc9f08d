package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.codec.GroupingCodec;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Answers the requests of {@link DirectLookups}, which specifies their format. One thread at a time
 * uses it.
 */
final class DirectLookupServer {
  /** Smaller requests take less time than the start of a task. */
  private static final int MIN_PARALLEL_REQUEST_BYTES = 16 << 10;

  private final CountContext context;

  /** By label. An endpoint that was once full has lost its state, and serves nothing more. */
  private final Map<Value, Optional<LookupEndpoint>> endpoints = new HashMap<>();

  DirectLookupServer(CountContext context) {
    this.context = context;
  }

  byte[] answerRequest(DirectEndpoints available, byte[] request) {
    List<Value> labels = new ArrayList<>();
    List<LookupEndpoint> receivers = new ArrayList<>();
    var response = new MessageWriter();
    for (var reader = new MessageReader(request); reader.hasRemaining(); ) {
      Value label = reader.readNonNullValue();
      MessageReader messages = reader.readSlice().openReader();
      Optional<LookupEndpoint> endpoint =
          endpoints.computeIfAbsent(label, _ -> Optional.of(createEndpoint(available, label)));
      if (endpoint.isEmpty()) {
        writeRefusal(label, response);
        continue;
      }
      labels.add(label);
      receivers.add(endpoint.get());
      while (messages.hasRemaining()) {
        endpoint.get().getChannel().addReceivedMessage(messages.readInt(), messages.readSlice());
      }
    }
    context
        .scheduler()
        .runInParallel(
            receivers.size(),
            request.length < MIN_PARALLEL_REQUEST_BYTES ? 1 : receivers.size(),
            index -> receivers.get(index).receiveMessages());
    for (int index = 0; index < labels.size(); index++) {
      writeMessages(labels.get(index), receivers.get(index), response);
    }
    return response.toByteArray();
  }

  private LookupEndpoint createEndpoint(DirectEndpoints available, Value label) {
    LookupEndpoint endpoint =
        available
            .createEndpoint(GroupingCodec.decodeGrouping(ByteSlice.of(label.getBytes())))
            .orElseThrow();
    endpoint.getChannel().setJobMemory(context.exchange().getMemory());
    return endpoint;
  }

  private void writeMessages(Value label, LookupEndpoint endpoint, MessageWriter response) {
    Channel channel = endpoint.getChannel();
    long maxBytes = DirectLookups.getMaxMessageBytes(context);
    int requester = DirectLookups.getRequesterIndex(context);
    if (channel.getQueuedBytes() >= maxBytes) {
      endpoints.put(label, Optional.empty());
    }
    if (response.getSize() + channel.getQueuedBytes() >= maxBytes) {
      channel.drainMessages(requester, (_, _) -> {});
      writeRefusal(label, response);
    } else {
      var messages = new MessageWriter();
      channel.drainMessages(
          requester,
          (message, destination) -> {
            messages.writeVarint(destination);
            messages.writeByteString(message);
          });
      response.writeValue(label);
      response.writeBoolean(true);
      response.writeByteString(messages);
    }
    if (endpoint instanceof RoutedCounter counter) {
      counter.forgetRejectedKeys();
    }
  }

  private static void writeRefusal(Value label, MessageWriter response) {
    response.writeValue(label);
    response.writeBoolean(false);
  }
}
