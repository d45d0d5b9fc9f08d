package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.count.index.KeyIndex;
import dev.fdrepair.repair.spill.SpillableStore;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Stores in a retained index the tuples that each pass would otherwise fetch before its first
 * search: the candidates, and all tuples of a small determinant.
 */
final class RetainedTuples {
  private final KeyIndex index;
  private final GroupingChannel channel;
  private final TupleFetcher fetcher;

  private RetainedTuples(CountContext context, KeyIndex index, boolean fetchesAll) {
    this.index = index;
    channel = new GroupingChannel(context, index.getGrouping());
    fetcher = new TupleFetcher(channel, index);
    var candidates = new BitSet();
    index.visitCandidates(candidates::set);
    (fetchesAll ? IntStream.range(0, index.getVariantCount()) : candidates.stream())
        .forEach(variant -> fetcher.requestTuple(variant, candidates.get(variant)));
  }

  /** Collective. All workers pass their {@code indexes} in the same order. */
  static void storeTuples(
      CountContext context, List<KeyIndex> indexes, Set<Grouping> smallGroupings) {
    var store = new SpillableStore(context.slabs(), /* maxHeapBytes= */ 0);
    List<RetainedTuples> parts =
        context
            .scheduler()
            .mapInParallel(
                indexes,
                index ->
                    new RetainedTuples(
                        context, index, smallGroupings.contains(index.getGrouping())));
    List<Channel> channels = parts.stream().map(part -> part.channel.getChannel()).toList();
    boolean needsFollowUp = true;
    while (needsFollowUp) {
      needsFollowUp = Channel.exchangeMessages(context.exchange(), channels);
      context.scheduler().runInParallel(parts.size(), i -> parts.get(i).receiveMessages(store));
    }
  }

  private void receiveMessages(SpillableStore store) {
    var tuples = new MessageWriter();
    channel.readMessages((type, reader, sender) -> {
      if (type == MessageType.TUPLE) {
        tuples.writeByteString(reader.readSlice());
      } else {
        fetcher.handleRequest(type, reader, sender);
      }
    });
    fetcher.answerRequests();
    if (tuples.getSize() > 0) {
      index.addRetainedTuples(store.storeBytes(tuples.asSlice()));
    }
  }
}
