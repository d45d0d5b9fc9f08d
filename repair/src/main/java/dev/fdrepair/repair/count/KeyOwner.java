package dev.fdrepair.repair.count;

import dev.fdrepair.repair.count.CountMessage.Fetch;
import dev.fdrepair.repair.count.CountMessage.Lookup;
import dev.fdrepair.repair.count.CountMessage.Probe;
import dev.fdrepair.repair.count.CountMessage.Request;
import dev.fdrepair.repair.screen.ProjectionIndex;
import dev.fdrepair.repair.screen.VariantDirectory;
import dev.fdrepair.repair.screen.VariantDirectory.Entry;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/**
 * The owner's role for one determinant: it assigns resolvers and routes requests to them.
 *
 * <p>A prefix without a resolver has at most one variant, and no rewrite has touched its rows.
 */
final class KeyOwner {
  private static final int NO_RESOLVER = -1;

  private final GroupingContext context;
  private final ScreenedKeys screenedKeys;
  private final Resolver localResolver;
  private final int workerIndex;
  private final Long2IntOpenHashMap resolversByPrefix = new Long2IntOpenHashMap();

  /** The suspects of one index, in the order of the groups of {@code assignment}. */
  record SuspectList(int screenNumber, List<Suspect> suspects, ResolverAssignment assignment) {}

  KeyOwner(GroupingContext context, ScreenedKeys screenedKeys, Resolver localResolver) {
    this.context = context;
    this.screenedKeys = screenedKeys;
    this.localResolver = localResolver;
    workerIndex = context.getWorker().getIndex();
    resolversByPrefix.defaultReturnValue(NO_RESOLVER);
  }

  /** Lists the suspects of a new index, and estimates their traffic. */
  SuspectList listSuspects(int screenNumber) {
    VariantDirectory directory = screenedKeys.getIndex(screenNumber).getDirectory();
    List<Suspect> suspects = Suspect.listSuspects(directory);
    var traffic = suspects.stream().map(suspect -> suspect.estimateTraffic(directory, workerIndex));
    int workerCount = context.getWorker().getWorkerCount();
    return new SuspectList(
        screenNumber, suspects, new ResolverAssignment(workerIndex, workerCount, traffic.toList()));
  }

  /** Records each suspect's resolver, and has its variants sent there. */
  void resolveSuspects(SuspectList list, int[] resolvers) {
    int screenNumber = list.screenNumber();
    VariantDirectory directory = screenedKeys.getIndex(screenNumber).getDirectory();
    for (int i = 0; i < resolvers.length; i++) {
      Suspect suspect = list.suspects().get(i);
      int prefix = directory.getPrefix(suspect.firstVariant());
      resolversByPrefix.put(qualifyPrefix(screenNumber, prefix), resolvers[i]);
      for (int variant = suspect.firstVariant(); variant < suspect.endVariant(); variant++) {
        fetchVariant(screenNumber, variant, resolvers[i]);
      }
    }
  }

  /** A round's lookups must be routed after its other requests, which may assign a resolver. */
  void routeRequest(Request request) {
    long keyHash = context.hashKey(request.key());
    int screenNumber = screenedKeys.findScreenNumber(keyHash);
    ProjectionIndex index = screenedKeys.getIndex(screenNumber);
    int prefix = index.getPrefix(keyHash);
    int resolver = resolversByPrefix.get(qualifyPrefix(screenNumber, prefix));
    if (resolver == NO_RESOLVER) {
      handleIndexedGroup(request, screenNumber, prefix);
    } else if (resolver == workerIndex) {
      localResolver.handleRequest(request);
    } else {
      context.sendMessage(resolver, request);
    }
  }

  /** A holder can answer a lookup by itself. Any other request makes this worker the resolver. */
  private void handleIndexedGroup(Request request, int screenNumber, int prefix) {
    VariantDirectory directory = screenedKeys.getIndex(screenNumber).getDirectory();
    int variant = directory.findVariant(prefix);
    if (variant != VariantDirectory.NO_VARIANT) {
      if (request instanceof Lookup lookup) {
        Entry entry = directory.chooseEntry(variant, lookup.requester());
        var probe = new Probe(screenNumber, entry.ordinal(), directory.getTally(variant), lookup);
        context.sendMessage(entry.holder(), probe);
        return;
      }
      resolversByPrefix.put(qualifyPrefix(screenNumber, prefix), workerIndex);
      fetchVariant(screenNumber, variant, workerIndex);
    }
    localResolver.handleRequest(request);
  }

  private void fetchVariant(int screenNumber, int variant, int resolver) {
    VariantDirectory directory = screenedKeys.getIndex(screenNumber).getDirectory();
    Entry entry = directory.chooseEntry(variant, resolver);
    boolean isSoleEntry = directory.hasSingleEntry(variant);
    context.sendMessage(
        entry.holder(),
        new Fetch(
            screenNumber, entry.ordinal(), directory.getTally(variant), isSoleEntry, resolver));
  }

  private static long qualifyPrefix(int screenNumber, int prefix) {
    return ((long) screenNumber << Integer.SIZE) | prefix;
  }
}
