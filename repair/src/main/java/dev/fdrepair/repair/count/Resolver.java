package dev.fdrepair.repair.count;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.ObjIntConsumer;

/**
 * The resolver's role for one grouping: it keeps the exact counts of its groups. They are valid
 * only while no update is in transit, so lookups and row requests wait for the second phase of a
 * call.
 */
final class Resolver {
  /** The summary of a group with fewer variants is computed again for each use. */
  private static final int MIN_CACHED_VARIANT_COUNT = 8;

  private final GroupingContext context;
  private final VariantStore store;
  private final GroupSummarizer summarizer;
  private final UpdateReader updateReader;
  private final Int2ObjectMap<SplitGroup> splitGroups = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<ByteSlice> cachedSummaries = new Int2ObjectOpenHashMap<>();
  private final IntArrayList variants = new IntArrayList();
  private final ByteSlice emptySummary;

  /** The groups that violated a rule when they were last checked, or have changed since. */
  private final BitSet suspects = new BitSet();

  private BitSet requestedGroups = new BitSet();
  private MessageWriter pendingLookups = new MessageWriter();

  Resolver(GroupingContext context) {
    this.context = context;
    store = new VariantStore(context.getTallyFormat());
    summarizer = new GroupSummarizer(context, store);
    updateReader = new UpdateReader(context.getTallyFormat());
    emptySummary = summarizer.summarizeVariants(variants);
  }

  VariantStore getStore() {
    return store;
  }

  boolean hasGroup(ByteSlice key) {
    return store.findGroup(key) != VariantStore.NO_GROUP;
  }

  boolean isSplit(int group) {
    return splitGroups.containsKey(group);
  }

  void handleRequest(CountMessage request) {
    if (request.type() == MessageType.UPDATE) {
      applyUpdate(request);
    } else if (request.type() == MessageType.LOOKUP) {
      request.writeTo(pendingLookups);
    } else {
      requestedGroups.set(store.findOrAddGroup(request.key()));
    }
  }

  void handlePartialSummary(CountMessage part, int sender) {
    splitGroups
        .computeIfAbsent(
            getGroupForChange(part.key()), _ -> new SplitGroup(context.getSummaryFormat()))
        .replacePart(sender, part.body());
  }

  void answerLookups() {
    var answer = new MessageWriter();
    CountMessage.readAll(
        pendingLookups.asSlice().openReader(), lookup -> answerLookup(lookup, answer));
    pendingLookups = new MessageWriter();
  }

  /** Returns the groups of the row requests since the previous call. */
  BitSet drainRequestedGroups() {
    BitSet drained = requestedGroups;
    requestedGroups = new BitSet();
    return drained;
  }

  /** Visits the summary of each split group, and of each other one that violates any rule. */
  void visitViolatingGroups(ObjIntConsumer<ByteSlice> visitor) {
    for (int group = suspects.nextSetBit(0); group >= 0; group = suspects.nextSetBit(group + 1)) {
      store.listOccupiedVariants(group, variants);
      if (variants.size() > 1 || isSplit(group)) {
        visitor.accept(getSummary(group), group);
      } else {
        suspects.clear(group);
      }
    }
  }

  private void applyUpdate(CountMessage update) {
    int group = getGroupForChange(update.key());
    updateReader.openUpdate(update);
    while (updateReader.advanceDelta()) {
      store.addDelta(group, updateReader);
    }
  }

  private void answerLookup(CountMessage lookup, MessageWriter answer) {
    MessageReader reader = lookup.body().openReader();
    int requester = reader.readInt();
    answer.clear();
    answer.writeVarint(reader.readVarint());
    int group = store.findGroup(lookup.key());
    ByteSlice summary = group == VariantStore.NO_GROUP ? emptySummary : getSummary(group);
    boolean needsValues = reader.readBoolean();
    if (needsValues) {
      answer.writeRawBytes(summary);
    } else {
      GroupSummary counts = context.getSummaryFormat().wrapSummary(summary);
      context.getSummaryFormat().writeCounts(answer, counts.rowCount(), counts.weight());
    }
    context.sendMessage(
        requester, new CountMessage(MessageType.ANSWER, ByteSlice.EMPTY, answer.asSlice()));
  }

  private ByteSlice getSummary(int group) {
    ByteSlice summary = cachedSummaries.get(group);
    if (summary == null) {
      store.listVariants(group, variants);
      SplitGroup splitGroup = splitGroups.get(group);
      summary =
          splitGroup == null ? summarizer.summarizeVariants(variants) : splitGroup.mergeParts();
      if (splitGroup != null || variants.size() >= MIN_CACHED_VARIANT_COUNT) {
        cachedSummaries.put(group, summary);
      }
    }
    return summary;
  }

  private int getGroupForChange(ByteSlice key) {
    int group = store.findOrAddGroup(key);
    suspects.set(group);
    cachedSummaries.remove(group);
    return group;
  }
}
