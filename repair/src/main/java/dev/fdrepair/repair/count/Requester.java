package dev.fdrepair.repair.count;

import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The requester's role in one {@link GroupCounter#lookUpGroups} call, for the keys that one counter
 * serves. It looks up each distinct key once.
 */
final class Requester {
  private final GroupingContext context;
  private final LookupBatch batch;
  private final LinkedLists keysByLookupId = new LinkedLists();
  private final IntArrayList keyIndexes = new IntArrayList();
  private int lookupCount;

  Requester(GroupingContext context, LookupBatch batch) {
    this.context = context;
    this.batch = batch;
  }

  int getLookupCount() {
    return lookupCount;
  }

  /** Passes a lookup for each distinct key of the batch in {@code grouping} to {@code consumer}. */
  void emitLookups(Grouping grouping, Consumer<CountMessage> consumer) {
    IntList indexes = batch.getKeyIndexes(grouping);
    int firstLookupId = lookupCount;
    var distinctKeys = new ByteStringInterner();
    var key = new MessageWriter();
    var body = new MessageWriter();
    for (int i = 0; i < indexes.size(); i++) {
      key.clear();
      batch.getKey(indexes.getInt(i)).writeTo(key);
      int lookupId = firstLookupId + distinctKeys.internString(key.asSlice());
      keysByLookupId.addElement(lookupId);
      keyIndexes.add(indexes.getInt(i));
      if (lookupId == lookupCount) {
        body.clear();
        body.writeVarint(context.getWorker().getIndex());
        body.writeVarint(lookupCount++);
        body.writeBoolean(!grouping.getValueColumns().isEmpty());
        consumer.accept(new CountMessage(MessageType.LOOKUP, key.asSlice(), body.asSlice()));
      }
    }
  }

  void handleAnswer(CountMessage answer) {
    MessageReader reader = answer.body().openReader();
    int first = keysByLookupId.getFirst(reader.readInt());
    List<Integer> columns = batch.getKey(keyIndexes.getInt(first)).grouping().getValueColumns();
    var summary =
        new GroupSummary(context.getSummaryFormat(), columns, reader.readRemainingBytes());
    for (int index = first; index != LinkedLists.END; index = keysByLookupId.getNext(index)) {
      batch.setSummary(keyIndexes.getInt(index), summary);
    }
  }
}
