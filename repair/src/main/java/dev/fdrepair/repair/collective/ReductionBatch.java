package dev.fdrepair.repair.collective;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Several independent reductions that share one round. All workers add the same reductions in the
 * same order and then run the round, after which the returned suppliers have their results.
 *
 * <p>A message holds one byte string for each reduction.
 */
public final class ReductionBatch {
  private static final Reduction<long[]> MAXIMUMS = createElementwiseReduction(Math::max);
  private static final Reduction<long[]> SUMS = createElementwiseReduction(Long::sum);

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

  /** Adds the element-wise sum of the workers' equally long arrays of non-negative numbers. */
  public Supplier<long[]> addSums(long... values) {
    return addRecord(SUMS, values);
  }

  /** Adds the union of the workers' sets. */
  public Supplier<BitSet> addUnion(BitSet set) {
    Supplier<byte[]> union =
        addMessage(
            set.toByteArray(),
            (left, right) -> {
              BitSet combined = BitSet.valueOf(left);
              combined.or(BitSet.valueOf(right));
              return combined.toByteArray();
            });
    return () -> BitSet.valueOf(union.get());
  }

  /** Adds whether any worker's {@code flag} is set. */
  public Supplier<Boolean> addDisjunction(boolean flag) {
    Supplier<long[]> maximums = addMaximums(flag ? 1 : 0);
    return () -> maximums.get()[0] != 0;
  }

  public boolean isEmpty() {
    return combiners.isEmpty();
  }

  /** Runs a round of its own, unless the batch is empty. Collective. */
  public void reduceAll(Exchange exchange) {
    if (!isEmpty()) {
      readResults(exchange.reduceAll(contributions.toByteArray(), this::combineMessages));
    }
  }

  /** Returns an {@link Exchange#exchangeAll} whose round also runs these reductions. */
  public UnaryOperator<byte[][]> attachTo(Exchange exchange) {
    if (isEmpty()) {
      return exchange::exchangeAll;
    }
    return outgoing -> {
      Exchange.RoundResult result =
          exchange.exchangeAndReduce(outgoing, contributions.toByteArray(), this::combineMessages);
      readResults(result.reduced());
      return result.incoming();
    };
  }

  /** Adds the combination of the workers' messages by an associative {@code combiner}. */
  public Supplier<byte[]> addMessage(byte[] message, BinaryOperator<byte[]> combiner) {
    int index = combiners.size();
    combiners.add(combiner);
    contributions.writeByteString(message);
    return () -> results.get(index);
  }

  private static Reduction<long[]> createElementwiseReduction(LongBinaryOperator operator) {
    return new Reduction<>(
        new RecordCodec<>(
            (values, writer) -> writer.writeList(Longs.asList(values), writer::writeVarint),
            reader -> Longs.toArray(reader.readList(reader::readVarint))),
        (left, right) ->
            IntStream.range(0, left.length)
                .mapToLong(i -> operator.applyAsLong(left[i], right[i]))
                .toArray());
  }

  private void readResults(byte[] message) {
    var reader = new MessageReader(message);
    while (reader.hasRemaining()) {
      results.add(reader.readByteString());
    }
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
