package dev.fdrepair.repair.collective;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Several independent reductions that share one round. All workers add the same reductions in the
 * same order and then call {@link #reduceAll}, after which the returned suppliers have their
 * results.
 *
 * <p>A message holds one byte string for each reduction.
 */
public final class ReductionBatch {
  private static final Reduction<long[]> MAXIMUMS =
      new Reduction<>(
          new RecordCodec<>(
              (values, writer) -> writer.writeList(Longs.asList(values), writer::writeVarint),
              reader -> Longs.toArray(reader.readList(reader::readVarint))),
          (left, right) ->
              IntStream.range(0, left.length)
                  .mapToLong(i -> Math.max(left[i], right[i]))
                  .toArray());

  private final MessageWriter contributions = new MessageWriter();
  private final List<BinaryOperator<byte[]>> combiners = new ArrayList<>();
  private final List<byte[]> results = new ArrayList<>();

  /** Adds the combination of every worker's {@code contribution}. */
  public <T> Supplier<T> addRecord(Reduction<T> reduction, T contribution) {
    Supplier<byte[]> result =
        addMessage(reduction.codec().encodeRecord(contribution), reduction::combineMessages);
    return () -> reduction.codec().decodeRecord(result.get());
  }

  /** Adds the element-wise maximum of the workers' equally long arrays of non-negative numbers. */
  public Supplier<long[]> addMaximums(long... values) {
    return addRecord(MAXIMUMS, values);
  }

  /** Adds whether any worker's {@code flag} is set. */
  public Supplier<Boolean> addDisjunction(boolean flag) {
    Supplier<long[]> maximums = addMaximums(flag ? 1 : 0);
    return () -> maximums.get()[0] != 0;
  }

  /** Adds the concatenation of the workers' messages, which no worker decodes on their way. */
  public Supplier<byte[]> addConcatenation(byte[] message) {
    return addMessage(message, (left, right) -> Bytes.concat(left, right));
  }

  /** Runs the round. Collective. */
  public void reduceAll(Exchange exchange) {
    var reader =
        new MessageReader(exchange.reduceAll(contributions.toByteArray(), this::combineMessages));
    while (reader.hasRemaining()) {
      results.add(reader.readByteString());
    }
  }

  private Supplier<byte[]> addMessage(byte[] message, BinaryOperator<byte[]> combiner) {
    int index = combiners.size();
    combiners.add(combiner);
    contributions.writeByteString(message);
    return () -> results.get(index);
  }

  private byte[] combineMessages(byte[] left, byte[] right) {
    var leftReader = new MessageReader(left);
    var rightReader = new MessageReader(right);
    var combined = new MessageWriter(left.length + right.length);
    for (BinaryOperator<byte[]> combiner : combiners) {
      combined.writeByteString(
          combiner.apply(leftReader.readByteString(), rightReader.readByteString()));
    }
    return combined.toByteArray();
  }
}
