package dev.fdrepair.repair.recency;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.Outbox;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Orders the numbers of all workers by a sample sort. Each worker owns one range of numbers, and a
 * number's rank consists of its owner's index and its index among that owner's numbers.
 */
final class DecimalRanks {
  private static final RecordCodec<BigDecimal> CODEC =
      new RecordCodec<>(
          (number, writer) -> {
            writer.writeByteString(number.unscaledValue().toByteArray());
            writer.writeSignedVarint(number.scale());
          },
          reader ->
              new BigDecimal(
                  new BigInteger(reader.readByteString()), (int) reader.readSignedVarint()));

  static final RecordCodec<List<BigDecimal>> LIST_CODEC = CODEC.toListCodec();

  private static final Reduction<List<BigDecimal>> SORTED_UNION =
      new Reduction<>(
          LIST_CODEC,
          (left, right) ->
              SortedLists.mergeFirst(left, right, Comparator.naturalOrder(), Integer.MAX_VALUE));

  private static final int SAMPLES_PER_WORKER = 32;

  /** A number's objects, its rank and its messages, without one byte per digit. */
  private static final int BYTES_PER_NUMBER = 130;

  private DecimalRanks() {}

  /**
   * Returns the positive rank of each number that {@code source} passes to its argument on this
   * worker. The result stays reserved until the job ends. Collective.
   */
  static ToLongFunction<BigDecimal> computeRanks(
      Exchange exchange, Consumer<Consumer<BigDecimal>> source) {
    List<BigDecimal> numbers = new ArrayList<>();
    source.accept(number -> numbers.add(reserveNumber(exchange.getMemory(), number)));
    Collections.sort(numbers);
    List<BigDecimal> samples = SORTED_UNION.reduceAll(exchange, selectSamples(numbers, exchange));

    var outbox = new Outbox(exchange);
    int[] owners = new int[numbers.size()];
    for (int i = 0; i < owners.length; i++) {
      long sampleIndex = findIndex(samples, numbers.get(i));
      owners[i] = (int) (sampleIndex * exchange.getWorkerCount() / (samples.size() + 1));
      CODEC.encoder().accept(numbers.get(i), outbox.getWriter(owners[i]));
    }
    MessageReader[] replies = rankOwnedNumbers(exchange, outbox);
    long[] ranks = new long[owners.length];
    for (int i = 0; i < ranks.length; i++) {
      ranks[i] = 1 + ((long) owners[i] << Integer.SIZE) + replies[owners[i]].readInt();
    }
    return number -> {
      int index = Collections.binarySearch(numbers, number);
      // Only a deleted row has another number.
      return index < 0 ? 1 : ranks[index];
    };
  }

  /** Sends {@code outbox}, and returns each owner's indexes in the order of the requests. */
  private static MessageReader[] rankOwnedNumbers(Exchange exchange, Outbox outbox) {
    try (MemoryAccount memory = exchange.getMemory().openChild()) {
      List<BigDecimal> received = new ArrayList<>();
      var senders = new IntArrayList();
      outbox.exchangeRecords((reader, sender) -> {
        received.add(reserveNumber(memory, CODEC.decoder().apply(reader)));
        senders.add(sender);
      });
      List<BigDecimal> sorted = received.stream().sorted().toList();
      for (int i = 0; i < received.size(); i++) {
        outbox.getWriter(senders.getInt(i)).writeVarint(findIndex(sorted, received.get(i)));
      }
      return outbox.exchangeMessages();
    }
  }

  /** The offset by the worker's index keeps workers with like numbers from sampling alike. */
  private static List<BigDecimal> selectSamples(List<BigDecimal> sorted, Exchange exchange) {
    long workerCount = exchange.getWorkerCount();
    return IntStream.range(0, sorted.isEmpty() ? 0 : SAMPLES_PER_WORKER)
        .mapToLong(sample -> sample * workerCount + exchange.getWorkerIndex())
        .mapToObj(quantile ->
            sorted.get((int) (quantile * sorted.size() / (SAMPLES_PER_WORKER * workerCount))))
        .toList();
  }

  /**
   * The search is deterministic, so equal numbers get one index even in a run of equal elements.
   */
  private static int findIndex(List<BigDecimal> sorted, BigDecimal number) {
    int index = Collections.binarySearch(sorted, number);
    return index < 0 ? -index - 1 : index;
  }

  private static BigDecimal reserveNumber(MemoryAccount memory, BigDecimal number) {
    memory.reserveBytes((long) BYTES_PER_NUMBER + number.precision());
    return number;
  }
}
