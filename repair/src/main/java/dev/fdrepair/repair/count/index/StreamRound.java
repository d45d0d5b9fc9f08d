package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.count.codec.BitReader;
import dev.fdrepair.repair.count.codec.BitWriter;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * One round that carries a bit stream for each partition, sender and receiver. A message is the
 * streams as byte strings, or is empty if all of them are. Immutable once it has been received.
 */
final class StreamRound {
  /** The receiver pads a shorter message. The sender pads any other, which saves a copy. */
  private static final int MIN_PADDED_BYTES = 1 << 10;

  private static final byte[] NO_BYTES = {};

  private final byte[][] messages;

  /** By sender and partition, the offset of the stream's length in the message. */
  private final int[][] offsets;

  /** One partition's streams to all workers. Stream i ends where stream i + 1 starts. */
  record Streams(byte[] bytes, int[] starts) {
    /** Calls {@code streamWriter} for each worker, to which it writes through {@code writer}. */
    static Streams writeStreams(BitWriter writer, int workerCount, IntConsumer streamWriter) {
      int[] starts = new int[workerCount + 1];
      for (int worker = 0; worker < workerCount; worker++) {
        streamWriter.accept(worker);
        starts[worker + 1] = writer.alignToByte();
      }
      return new Streams(writer.drainBytes(), starts);
    }

    private int getLength(int worker) {
      return starts[worker + 1] - starts[worker];
    }
  }

  /** Runs the round. All workers pass the same partitions in the same order. */
  StreamRound(CountContext context, List<Streams> streamsByPartition) {
    var outgoing = new byte[context.getWorkerCount()][];
    context
        .scheduler()
        .runInParallel(
            outgoing.length, worker -> outgoing[worker] = buildMessage(streamsByPartition, worker));
    byte[][] incoming = context.exchange().exchangeAll(outgoing);
    byte[] emptyStreams = new byte[streamsByPartition.size() + BitReader.PADDING_BYTES];
    messages = new byte[incoming.length][];
    Arrays.setAll(
        messages,
        sender -> incoming[sender].length == 0 ? emptyStreams : padMessage(incoming[sender]));
    offsets =
        context
            .scheduler()
            .mapInParallel(
                Arrays.asList(messages), message -> findOffsets(message, streamsByPartition.size()))
            .toArray(int[][]::new);
  }

  /** Returns a new reader of the stream of each sender. */
  BitReader[] openStreams(int partition) {
    var readers = new BitReader[messages.length];
    for (int sender = 0; sender < readers.length; sender++) {
      var message = new MessageReader(messages[sender]);
      message.skipBytes(offsets[sender][partition]);
      int length = message.readInt();
      readers[sender] =
          new BitReader(messages[sender], message.getPosition(), message.getPosition() + length);
    }
    return readers;
  }

  /** Whether every stream is empty. */
  boolean isEmpty() {
    return Arrays.stream(messages)
        .allMatch(message -> message.length == offsets[0].length + BitReader.PADDING_BYTES);
  }

  private static byte[] padMessage(byte[] message) {
    return message.length < MIN_PADDED_BYTES
        ? Arrays.copyOf(message, message.length + BitReader.PADDING_BYTES)
        : message;
  }

  private static byte[] buildMessage(List<Streams> streamsByPartition, int worker) {
    int length = 0;
    for (Streams streams : streamsByPartition) {
      int streamLength = streams.getLength(worker);
      length = Math.addExact(length, MessageWriter.getVarintLength(streamLength) + streamLength);
    }
    if (length == streamsByPartition.size()) {
      return NO_BYTES;
    }
    var message =
        new MessageWriter(length < MIN_PADDED_BYTES ? length : length + BitReader.PADDING_BYTES);
    for (Streams streams : streamsByPartition) {
      message.writeVarint(streams.getLength(worker));
      message.writeRawBytes(streams.bytes, streams.starts[worker], streams.getLength(worker));
    }
    return message.asSlice().array();
  }

  private static int[] findOffsets(byte[] message, int partitionCount) {
    var reader = new MessageReader(message);
    int[] streamOffsets = new int[partitionCount];
    for (int partition = 0; partition < partitionCount; partition++) {
      streamOffsets[partition] = reader.getPosition();
      reader.skipBytes(reader.readInt());
    }
    return streamOffsets;
  }
}
