package dev.fdrepair.repair.count;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Every worker's two roles for the split groups of one determinant. As a holder it keeps the
 * variants of its own rows and scatters their values. As a counter it adds up the values that hash
 * to it.
 */
final class SplitCounter {
  private final GroupingContext context;
  private final VariantStore localVariants;
  private final ByteStringInterner countedKeys = new ByteStringInterner();
  private final List<List<ValueHistogram>> histogramsByKey = new ArrayList<>();
  private final BitSet changedKeys = new BitSet();

  SplitCounter(GroupingContext context) {
    this.context = context;
    localVariants = new VariantStore(context.getTallyFormat());
  }

  VariantStore getLocalVariants() {
    return localVariants;
  }

  /** Applies an update of this worker's rows, and sends each value's change to its counter. */
  void scatterUpdate(CountMessage update, long keyHash) {
    List<ValueHistogram> changes = applyLocalUpdate(update);
    var bodiesByCounter = new Int2ObjectOpenHashMap<MessageWriter>();
    for (int position = 0; position < changes.size(); position++) {
      partitionValues(changes.get(position), position, keyHash, bodiesByCounter);
    }
    bodiesByCounter.forEach((counter, body) ->
        context.sendMessage(
            counter, new CountMessage(MessageType.SPLIT_UPDATE, update.key(), body.asSlice())));
    context.getChannel().requestFollowUpRound();
  }

  void handleSplitUpdate(CountMessage update) {
    int keyId = countedKeys.internString(update.key());
    if (keyId == histogramsByKey.size()) {
      histogramsByKey.add(createHistograms());
    }
    List<ValueHistogram> histograms = histogramsByKey.get(keyId);
    MessageReader reader = update.body().openReader();
    while (reader.hasRemaining()) {
      histograms
          .get(reader.readInt())
          .addTally(reader.readEncodedValue(), context.getTallyFormat().readTally(reader));
    }
    changedKeys.set(keyId);
  }

  /** Sends the owners a summary of each group that changed since the previous call. */
  void sendPartialSummaries() {
    for (int keyId = changedKeys.nextSetBit(0);
        keyId >= 0;
        keyId = changedKeys.nextSetBit(keyId + 1)) {
      ByteSlice key = countedKeys.getString(keyId);
      ByteSlice part =
          SplitGroup.encodePart(context.getSummaryFormat(), histogramsByKey.get(keyId));
      context.sendMessage(
          context.getOwner(context.hashKey(key)),
          new CountMessage(MessageType.PARTIAL_SUMMARY, key, part));
    }
    changedKeys.clear();
  }

  /** Returns the change that {@code update} makes to the value counts of each column. */
  private List<ValueHistogram> applyLocalUpdate(CountMessage update) {
    List<ValueHistogram> changes = createHistograms();
    int group = localVariants.findOrAddGroup(update.key());
    var reader = new UpdateReader(context.getTallyFormat());
    reader.openUpdate(update);
    while (reader.advanceDelta()) {
      localVariants.addDelta(group, reader);
      MessageReader cells = reader.getValues().openReader();
      for (ValueHistogram columnChanges : changes) {
        columnChanges.addTally(cells.readEncodedValue(), reader.getTally());
      }
    }
    return changes;
  }

  private void partitionValues(
      ValueHistogram changes,
      int position,
      long keyHash,
      Int2ObjectMap<MessageWriter> bodiesByCounter) {
    long columnHash = Hashes.combineHashes(keyHash, position);
    int workerCount = context.getWorker().getWorkerCount();
    for (int index = 0; index < changes.getSize(); index++) {
      Tally tally = changes.getTally(index);
      if (tally.rowCount() != 0 || tally.weight() != 0) {
        ByteSlice value = changes.getEncodedValue(index);
        int counter =
            Hashes.getBucket(Hashes.combineHashes(columnHash, value.hashBytes()), workerCount);
        MessageWriter body = bodiesByCounter.computeIfAbsent(counter, _ -> new MessageWriter());
        body.writeVarint(position);
        body.writeRawBytes(value);
        context.getTallyFormat().writeTally(body, tally);
      }
    }
  }

  private List<ValueHistogram> createHistograms() {
    return Stream.generate(() -> new ValueHistogram(context.getTallyFormat()))
        .limit(context.getValueColumns().size())
        .toList();
  }
}
