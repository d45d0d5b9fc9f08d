package dev.fdrepair.repair.count;

import dev.fdrepair.repair.count.CountMessage.Answer;
import dev.fdrepair.repair.count.CountMessage.Lookup;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The requester's role in one {@link GroupCounter#lookUpGroups} call, for the keys that one counter
 * serves. It looks up each distinct key once.
 */
final class Requester {
  private final GroupingContext context;
  private final LookupBatch batch;
  private final List<Lookup> lookups = new ArrayList<>();
  private final List<IntList> keyIndexesByLookupId = new ArrayList<>();

  /** Takes the keys of {@code batch} that have one of the {@code groupingNumbers}. */
  Requester(GroupingContext context, LookupBatch batch, int... groupingNumbers) {
    this.context = context;
    this.batch = batch;
    for (int groupingNumber : groupingNumbers) {
      Map<Tuple, IntList> keyIndexesByKey = new HashMap<>();
      for (int keyIndex : batch.getKeyIndexes(groupingNumber)) {
        keyIndexesByKey
            .computeIfAbsent(
                Tuple.ofKey(batch.getKey(keyIndex).values()), key -> addLookup(key, groupingNumber))
            .add(keyIndex);
      }
    }
  }

  List<Lookup> getLookups() {
    return lookups;
  }

  /** Returns the groupings that the call's grouping numbers refer to. */
  List<Grouping> getCallGroupings() {
    return batch.getGroupings();
  }

  void handleAnswer(Answer answer) {
    Grouping grouping = batch.getGroupings().get(lookups.get(answer.lookupId()).groupingNumber());
    GroupSummary summary =
        context.getSummaryCodec().decodeSummary(answer.summary(), grouping.getValueColumns());
    keyIndexesByLookupId
        .get(answer.lookupId())
        .forEach((int keyIndex) -> batch.setSummary(keyIndex, summary));
  }

  private IntList addLookup(Tuple key, int groupingNumber) {
    lookups.add(new Lookup(key, groupingNumber, context.getWorker().getIndex(), lookups.size()));
    keyIndexesByLookupId.add(new IntArrayList(1));
    return keyIndexesByLookupId.getLast();
  }
}
