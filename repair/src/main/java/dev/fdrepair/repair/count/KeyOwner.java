package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.ProjectionIndex;
import dev.fdrepair.repair.screen.VariantDirectory;
import dev.fdrepair.repair.screen.VariantDirectory.Entry;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The owner's role for one determinant: it assigns resolvers and has the variants sent to them.
 *
 * <p>A prefix without a resolver has at most one variant, and no request has named it.
 */
final class KeyOwner {
  private static final int NO_RESOLVER = -1;

  private final GroupingContext context;
  private final ScreenedKeys screenedKeys;
  private final MessageWriter body = new MessageWriter();
  private final int workerIndex;
  private final Long2IntOpenHashMap resolversByPrefix = new Long2IntOpenHashMap();

  /** The suspects of one index. */
  record IndexSuspects(int screenNumber, SuspectList list) {}

  KeyOwner(GroupingContext context, ScreenedKeys screenedKeys) {
    this.context = context;
    this.screenedKeys = screenedKeys;

    workerIndex = context.getWorker().getIndex();
    resolversByPrefix.defaultReturnValue(NO_RESOLVER);
  }

  /** Lists the suspects of a new index, and estimates their traffic. */
  IndexSuspects listSuspects(int screenNumber) {
    VariantDirectory directory = screenedKeys.getIndex(screenNumber).getDirectory();
    return new IndexSuspects(
        screenNumber,
        new SuspectList(directory, workerIndex, context.getWorker().getWorkerCount()));
  }

  /** Records each suspect's resolver, and has its variants sent there. */
  void resolveSuspects(IndexSuspects suspects, int[] resolvers) {
    SuspectList list = suspects.list();
    int screenNumber = suspects.screenNumber();
    VariantDirectory directory = screenedKeys.getIndex(screenNumber).getDirectory();
    for (int i = 0; i < resolvers.length; i++) {

      int prefix = directory.getPrefix(list.getFirstVariant(i));
      resolversByPrefix.put(qualifyPrefix(screenNumber, prefix), resolvers[i]);
      for (int variant = list.getFirstVariant(i); variant < list.getEndVariant(i); variant++) {
        fetchVariant(
            screenNumber, variant, directory.chooseEntry(variant, resolvers[i]), resolvers[i]);
      }
    }
  }

  /**
   * Returns the resolver of a key that this worker owns. A uniform group is assigned to the holder
   * of its leader, which reads the variant without a further round. A key that the snapshot lacks
   * stays with the owner.
   */
  int findOrAssignResolver(long keyHash) {
    int screenNumber = screenedKeys.findScreenNumber(keyHash);
    ProjectionIndex index = screenedKeys.getIndex(screenNumber);
    int prefix = index.getPrefix(keyHash);
    int resolver = resolversByPrefix.get(qualifyPrefix(screenNumber, prefix));
    if (resolver != NO_RESOLVER) {
      return resolver;
    }
    int variant = index.getDirectory().findVariant(prefix);
    if (variant == VariantDirectory.NO_VARIANT) {
      return workerIndex;
    }
    Entry entry = index.getDirectory().getLeader(variant);
    resolversByPrefix.put(qualifyPrefix(screenNumber, prefix), entry.holder());
    fetchVariant(screenNumber, variant, entry, entry.holder());
    return entry.holder();
  }

  private void fetchVariant(int screenNumber, int variant, Entry entry, int resolver) {
    VariantDirectory directory = screenedKeys.getIndex(screenNumber).getDirectory();
    body.clear();
    body.writeVarint(screenNumber);
    body.writeVarint(entry.ordinal());
    body.writeBoolean(directory.hasSingleEntry(variant));
    body.writeVarint(resolver);
    context.getTallyFormat().writeTally(body, directory.getTally(variant));
    context.sendMessage(
        entry.holder(), new CountMessage(MessageType.FETCH, ByteSlice.EMPTY, body.asSlice()));
    if (resolver != entry.holder()) {
      context.getChannel().requestFollowUpRound();
    }
  }

  private static long qualifyPrefix(int screenNumber, int prefix) {
    return ((long) screenNumber << Integer.SIZE) | prefix;
  }
}
