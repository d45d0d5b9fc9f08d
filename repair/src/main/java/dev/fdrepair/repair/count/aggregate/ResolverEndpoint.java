package dev.fdrepair.repair.count.aggregate;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.index.KeyIndex;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link DirectLookups} of a counter with resolvers. It changes no count. Instead of loading a
 * uniform group, the owner makes its holder send the tuple in the next round.
 */
final class ResolverEndpoint implements LookupEndpoint {
  private final GroupingChannel channel;
  private final Resolver resolver;
  private final @Nullable Index index;

  /** Those of the current request, whose response must not depend on earlier ones. */
  private IntSet prefetchedVariants = new IntOpenHashSet();

  private Lookups lookups;

  /** {@code fetcher} writes to this endpoint's channel. */
  private record Index(IndexedLoader loader, SplitGroups splitGroups, TupleFetcher fetcher) {}

  /** Creates an endpoint for resolvers that have all groups. */
  ResolverEndpoint(GroupingChannel channel, Resolver resolver) {
    this(channel, resolver, null);
  }

  ResolverEndpoint(
      GroupingChannel channel,
      Resolver resolver,
      KeyIndex keyIndex,
      IndexedLoader loader,
      SplitGroups splitGroups) {
    this(channel, resolver, new Index(loader, splitGroups, new TupleFetcher(channel, keyIndex)));
  }

  private ResolverEndpoint(GroupingChannel channel, Resolver resolver, @Nullable Index index) {
    this.channel = channel;
    this.resolver = resolver;
    this.index = index;
    lookups = new Lookups(channel);
  }

  @Override
  public Channel getChannel() {
    return channel.getChannel();
  }

  @Override
  public void sendLookups(List<GroupKey> keys) {
    lookups.sendRequests(
        keys, (_, keyHash) -> index == null || !index.splitGroups.isSplit(keyHash));
  }

  @Override
  public List<@Nullable GroupSummary> finishLookups() {
    List<@Nullable GroupSummary> summaries = lookups.listSummaries(this::findSplitSummary);
    lookups = new Lookups(channel);
    return summaries;
  }

  /** Leaves lookups unanswered once the channel is full. */
  @Override
  public void receiveMessages() {
    prefetchedVariants = new IntOpenHashSet();
    channel.readMessages(this::handleMessage);
    if (index != null) {
      index.fetcher.answerRequests();
    }
  }

  private void handleMessage(MessageType type, MessageReader reader, int sender) {
    switch (type) {
      case LOOKUP -> answerRequest(Lookups.Request.readFrom(reader, sender));
      case ANSWER -> lookups.handleAnswer(reader);
      case FORWARDED_LOOKUP -> requireNonNull(index).fetcher.handleRequest(type, reader, sender);
      case TUPLE_REQUEST -> requireNonNull(index).loader.handleMessage(type, reader, sender);
      default -> throw type.createUnexpectedError();
    }
  }

  private void answerRequest(Lookups.Request request) {
    int group = resolver.getStore().findGroup(request.key());
    boolean isForwarded =
        index != null
            && index.loader.tryForwardLookup(request, group, index.fetcher, this::prefetchTuple);
    if (!isForwarded && !channel.isFull()) {
      request.sendAnswer(channel, resolver.summarizeGroup(group));
    }
  }

  private void prefetchTuple(int variant) {
    if (prefetchedVariants.add(variant)) {
      requireNonNull(index).fetcher.requestTuple(variant, /* isCandidate= */ false);
    }
  }

  private @Nullable ByteSlice findSplitSummary(ByteSlice key) {
    return index != null && index.splitGroups.isSplit(channel.hashKey(key))
        ? index.splitGroups.getSummary(index.splitGroups.getLocalVariants().findGroup(key))
        : null;
  }
}
