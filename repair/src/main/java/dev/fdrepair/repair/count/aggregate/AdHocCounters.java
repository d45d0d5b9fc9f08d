package dev.fdrepair.repair.count.aggregate;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.GroupingCodec;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The counters of the groupings that have no index. A worker creates one for its first lookup, and
 * the others learn of it in the next round, whose messages carry its encoded grouping as a label.
 * The pass task owns an instance.
 */
final class AdHocCounters {
  private final CountContext context;
  private final List<GroupingCounter> indexedCounters;
  private final List<Route> routes;
  private final Channel labeledChannel = new Channel();

  /** The counters that all workers know, in the same order on all of them. */
  private final List<LookupCounter> sharedCounters = new ArrayList<>();

  /** The other counters, by label. */
  private final SortedMap<Value, LookupCounter> newCounters = new TreeMap<>();

  /** These last for the whole pass. A grouping is empty if only a broadcast can serve it. */
  private final Map<Grouping, Optional<LookupCounter>> retainedCounters = new HashMap<>();

  /** These last for one call, because every rewrite would have to be tested against their keys. */
  private final Map<Grouping, LookupCounter> broadcastCounters = new HashMap<>();

  private @Nullable SlabPool broadcastSlabs;

  /** {@code indexedCounters} must have completed a call before the first lookup. */
  AdHocCounters(CountContext context, List<GroupingCounter> indexedCounters) {
    this.context = context;
    this.indexedCounters = indexedCounters;
    routes =
        indexedCounters.stream()
            .flatMap(counter -> Stream.ofNullable(counter.getIndex()))
            .map(index -> new Route(context, index))
            .toList();
  }

  Channel getLabeledChannel() {
    return labeledChannel;
  }

  List<Route> getRoutes() {
    return routes;
  }

  /** Returns the counters that have channels of their own. */
  List<LookupCounter> getSharedCounters() {
    return sharedCounters;
  }

  /** Returns the cheapest counter that can look up {@code key}. */
  LookupCounter getCounter(GroupKey key) {
    return findRetainedCounter(key.grouping())
        .filter(counter -> counter.acceptsKey(key))
        .orElseGet(() -> getBroadcastCounter(key.grouping()));
  }

  /** Moves the messages of the new counters to the labeled channel. */
  void sendLabeledMessages() {
    newCounters.forEach(
        (label, counter) -> counter.getChannel().moveMessagesTo(labeledChannel, label.getBytes()));
  }

  /** Passes their messages to the new counters of all workers, which are shared from now on. */
  void receiveLabeledMessages() {
    labeledChannel.dispatchMessages(label -> getLabeledCounter(label).getChannel());
    for (RoutedCounter counter : Iterables.filter(newCounters.values(), RoutedCounter.class)) {
      counter.trackColumns(Determinant.listDeterminants(context.table().getRuleSet()));
    }
    sharedCounters.addAll(newCounters.values());
    newCounters.clear();
  }

  /** Returns the number of keys that need a broadcast despite a retained counter. */
  int countRejectedKeys() {
    return sharedCounters.stream().mapToInt(LookupCounter::getRejectedKeyCount).sum();
  }

  /** Drops the counters that last for one call. */
  void finishCall() {
    if (broadcastSlabs != null) {
      sharedCounters.removeAll(broadcastCounters.values());
      broadcastCounters.clear();
      broadcastSlabs.releaseAll();
      broadcastSlabs = null;
    }
  }

  private LookupCounter getLabeledCounter(byte[] label) {
    LookupCounter counter = newCounters.get(Value.wrap(label));
    if (counter != null) {
      return counter;
    }
    var reader = new MessageReader(label);
    boolean isBroadcast = reader.readBoolean();
    Grouping grouping = GroupingCodec.decodeGrouping(reader.readRemainingBytes());
    return isBroadcast
        ? getBroadcastCounter(grouping)
        : findRetainedCounter(grouping).orElseThrow();
  }

  private Optional<LookupCounter> findRetainedCounter(Grouping grouping) {
    return retainedCounters.computeIfAbsent(
        grouping,
        _ -> createRetainedCounter(grouping).map(counter -> addCounter(false, grouping, counter)));
  }

  private Optional<LookupCounter> createRetainedCounter(Grouping grouping) {
    for (GroupingCounter source : indexedCounters) {
      if (ProjectedCounter.canProject(source, grouping)) {
        return Optional.of(new ProjectedCounter(context, grouping, source));
      }
    }
    return RoutedCounter.chooseRoute(context, grouping, routes)
        .map(route -> new RoutedCounter(context, grouping, route));
  }

  private LookupCounter getBroadcastCounter(Grouping grouping) {
    if (broadcastSlabs == null) {
      broadcastSlabs = context.slabs().openChild();
    }
    CountContext callContext = context.withSlabs(broadcastSlabs);
    return broadcastCounters.computeIfAbsent(
        grouping,
        _ -> addCounter(true, grouping, new GroupingCounter(callContext, grouping, null, false)));
  }

  private LookupCounter addCounter(boolean isBroadcast, Grouping grouping, LookupCounter counter) {
    var label = new MessageWriter();
    label.writeBoolean(isBroadcast);
    label.writeRawBytes(ByteSlice.of(GroupingCodec.encodeGrouping(grouping)));
    newCounters.put(Value.wrap(label.toByteArray()), counter);
    return counter;
  }
}
