package dev.fdrepair.repair.count;

import dev.fdrepair.repair.count.CountMessage.Answer;
import dev.fdrepair.repair.count.CountMessage.Delivery;
import dev.fdrepair.repair.count.CountMessage.Fetch;
import dev.fdrepair.repair.count.CountMessage.Lookup;
import dev.fdrepair.repair.count.CountMessage.PartialSummary;
import dev.fdrepair.repair.count.CountMessage.Probe;
import dev.fdrepair.repair.count.CountMessage.Request;
import dev.fdrepair.repair.count.CountMessage.RowRequest;
import dev.fdrepair.repair.count.CountMessage.SplitDelivery;
import dev.fdrepair.repair.count.CountMessage.SplitUpdate;
import dev.fdrepair.repair.count.CountMessage.Unrouted;
import dev.fdrepair.repair.count.CountMessage.Update;
import dev.fdrepair.repair.count.CountMessage.ValueDelta;
import dev.fdrepair.repair.count.CountMessage.VariantDelta;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/**
 * Encodes a {@link CountMessage} as a type tag followed by its components in order. Numbers are
 * varints, tuples and summaries are byte strings, and a list starts with its size. {@link Unrouted}
 * is only a flag in its request's tag.
 */
final class MessageCodec {
  private static final int UPDATE = 0;
  private static final int LOOKUP = 1;
  private static final int ROW_REQUEST = 2;
  private static final int FETCH = 3;
  private static final int PROBE = 4;
  private static final int ANSWER = 5;
  private static final int DELIVERY = 6;
  private static final int SPLIT_UPDATE = 7;
  private static final int PARTIAL_SUMMARY = 8;
  private static final int SPLIT_DELIVERY = 9;
  private static final int UNROUTED_FLAG = 16;
  private static final List<RowAddress.Kind> ADDRESS_KINDS = List.of(RowAddress.Kind.values());

  private final TallyFormat tallyFormat;

  MessageCodec(TallyFormat tallyFormat) {
    this.tallyFormat = tallyFormat;
  }

  void writeMessage(MessageWriter writer, CountMessage message) {
    writer.writeVarint(getTag(message));
    writeComponents(writer, message);
  }

  CountMessage readMessage(MessageReader reader) {
    int tag = reader.readInt();
    return switch (tag) {
      case UPDATE, LOOKUP, ROW_REQUEST -> readRequest(reader, tag);
      case FETCH ->
          new Fetch(
              reader.readInt(),
              reader.readInt(),
              tallyFormat.readTally(reader),
              reader.readBoolean(),
              reader.readInt());
      case PROBE ->
          new Probe(
              reader.readInt(),
              reader.readInt(),
              tallyFormat.readTally(reader),
              readLookup(reader));
      case ANSWER -> new Answer(reader.readInt(), reader.readByteString());
      case DELIVERY ->
          new Delivery(
              reader.readInt(),
              reader.readByteString(),
              reader.readList(() -> readAddress(reader)));
      case SPLIT_UPDATE ->
          new SplitUpdate(Tuple.readFrom(reader), reader.readList(() -> readValueDelta(reader)));
      case PARTIAL_SUMMARY -> new PartialSummary(Tuple.readFrom(reader), reader.readByteString());
      case SPLIT_DELIVERY -> new SplitDelivery(Tuple.readFrom(reader), reader.readByteString());
      default -> new Unrouted(readRequest(reader, tag - UNROUTED_FLAG));
    };
  }

  private static int getTag(CountMessage message) {
    return switch (message) {
      case Update _ -> UPDATE;
      case Lookup _ -> LOOKUP;
      case RowRequest _ -> ROW_REQUEST;
      case Unrouted unrouted -> getTag(unrouted.request()) + UNROUTED_FLAG;
      case Fetch _ -> FETCH;
      case Probe _ -> PROBE;
      case Answer _ -> ANSWER;
      case Delivery _ -> DELIVERY;
      case SplitUpdate _ -> SPLIT_UPDATE;
      case PartialSummary _ -> PARTIAL_SUMMARY;
      case SplitDelivery _ -> SPLIT_DELIVERY;
    };
  }

  private void writeComponents(MessageWriter writer, CountMessage message) {
    switch (message) {
      case Update update -> {
        update.key().writeTo(writer);
        writer.writeList(update.deltas(), delta -> writeVariantDelta(writer, delta));
      }
      case Lookup lookup -> writeLookup(writer, lookup);
      case RowRequest request -> request.key().writeTo(writer);
      case Unrouted unrouted -> writeComponents(writer, unrouted.request());
      case Fetch fetch -> writeFetch(writer, fetch);
      case Probe probe -> writeProbe(writer, probe);
      case Answer answer -> {
        writer.writeVarint(answer.lookupId());
        writer.writeByteString(answer.summary());
      }
      case Delivery delivery -> {
        writer.writeVarint(delivery.screenNumber());
        writer.writeByteString(delivery.summary());
        writer.writeList(delivery.addresses(), address -> writeAddress(writer, address));
      }
      case SplitUpdate update -> {
        update.key().writeTo(writer);
        writer.writeList(update.deltas(), delta -> writeValueDelta(writer, delta));
      }
      case PartialSummary(Tuple key, byte[] summary) -> writeKeyedSummary(writer, key, summary);
      case SplitDelivery(Tuple key, byte[] summary) -> writeKeyedSummary(writer, key, summary);
    }
  }

  private Request readRequest(MessageReader reader, int tag) {
    return switch (tag) {
      case UPDATE ->
          new Update(Tuple.readFrom(reader), reader.readList(() -> readVariantDelta(reader)));
      case LOOKUP -> readLookup(reader);
      case ROW_REQUEST -> new RowRequest(Tuple.readFrom(reader));
      default -> throw new IllegalArgumentException("unknown count request tag " + tag);
    };
  }

  private static void writeLookup(MessageWriter writer, Lookup lookup) {
    lookup.key().writeTo(writer);
    writer.writeVarint(lookup.groupingNumber());
    writer.writeVarint(lookup.requester());
    writer.writeVarint(lookup.lookupId());
  }

  private static Lookup readLookup(MessageReader reader) {
    return new Lookup(Tuple.readFrom(reader), reader.readInt(), reader.readInt(), reader.readInt());
  }

  private void writeFetch(MessageWriter writer, Fetch fetch) {
    writer.writeVarint(fetch.screenNumber());
    writer.writeVarint(fetch.ordinal());
    tallyFormat.writeTally(writer, fetch.tally());
    writer.writeBoolean(fetch.isSoleEntry());
    writer.writeVarint(fetch.resolver());
  }

  private void writeProbe(MessageWriter writer, Probe probe) {
    writer.writeVarint(probe.screenNumber());
    writer.writeVarint(probe.ordinal());
    tallyFormat.writeTally(writer, probe.tally());
    writeLookup(writer, probe.lookup());
  }

  private static void writeKeyedSummary(MessageWriter writer, Tuple key, byte[] summary) {
    key.writeTo(writer);
    writer.writeByteString(summary);
  }

  void writeVariantDelta(MessageWriter writer, VariantDelta delta) {
    delta.values().writeTo(writer);
    tallyFormat.writeTally(writer, delta.tally());
    writer.writeBoolean(delta.address() != null);
    if (delta.address() != null) {
      writeAddress(writer, delta.address());
    }
  }

  VariantDelta readVariantDelta(MessageReader reader) {
    return new VariantDelta(
        Tuple.readFrom(reader),
        tallyFormat.readTally(reader),
        reader.readBoolean() ? readAddress(reader) : null);
  }

  private void writeValueDelta(MessageWriter writer, ValueDelta delta) {
    writer.writeVarint(delta.position());
    writer.writeValue(delta.value());
    tallyFormat.writeTally(writer, delta.tally());
  }

  private ValueDelta readValueDelta(MessageReader reader) {
    return new ValueDelta(reader.readInt(), reader.readValue(), tallyFormat.readTally(reader));
  }

  private static void writeAddress(MessageWriter writer, RowAddress address) {
    writer.writeVarint(
        (long) address.worker() * ADDRESS_KINDS.size() + ADDRESS_KINDS.indexOf(address.kind()));
    writer.writeVarint(address.peer());
    writer.writeVarint(address.index());
  }

  private static RowAddress readAddress(MessageReader reader) {
    int workerAndKind = reader.readInt();
    return new RowAddress(
        ADDRESS_KINDS.get(workerAndKind % ADDRESS_KINDS.size()),
        workerAndKind / ADDRESS_KINDS.size(),
        reader.readInt(),
        reader.readInt());
  }
}
