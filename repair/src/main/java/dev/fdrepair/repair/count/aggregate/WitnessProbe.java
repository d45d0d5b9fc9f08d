package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.count.WitnessCriteria;
import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.count.index.KeyIndex;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of one {@link dev.fdrepair.repair.count.GroupCounter#findUnwitnessedGroups}
 * call for one determinant. A resolver sends one address of each tested value to its holder. Nearly
 * every holder finds a witness, so it sends no answer, and only keeps the keys that have none.
 *
 * <p>A message is an address and a key. One thread at a time uses an instance.
 */
final class WitnessProbe {
  private static final int ROWS_PER_READ = 128;

  /** Bounds the heap of the decoded requests. */
  private static final int MAX_PENDING_REQUEST_COUNT = 8192;

  private final GroupingChannel channel;
  private final CountContext context;
  private final Determinant determinant;
  private final WitnessCriteria criteria;
  private final Resolver resolver;
  private final SplitGroups splitGroups;
  private final RowLocator locator;
  private final @Nullable KeyIndex index;
  private final SpillableStringList unwitnessedKeys;
  private final List<Request> pendingRequests = new ArrayList<>();
  private final LongArrayList addresses = new LongArrayList();
  private final IntArrayList testedVariants = new IntArrayList();
  private int nextGroup;
  private boolean hasProbedSplitGroups;

  /** {@code rows} are this worker's rows at the requested address. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Request(ByteSlice key, int[] rows) {}

  WitnessProbe(
      CountContext context,
      Determinant determinant,
      WitnessCriteria criteria,
      Resolver resolver,
      SplitGroups splitGroups,
      RowLocator locator,
      @Nullable KeyIndex index) {
    this.context = context;
    this.determinant = determinant;
    this.criteria = criteria;
    this.resolver = resolver;
    this.splitGroups = splitGroups;
    this.locator = locator;
    this.index = index;
    channel = new GroupingChannel(context, determinant.grouping());
    unwitnessedKeys = new SpillableStringList(context.slabs());
  }

  Channel getChannel() {
    return channel.getChannel();
  }

  /** Writes the requests of the next round, and asks for a further round if that is full. */
  void sendRequests() {
    GroupStore store = resolver.getStore();
    for (int group = resolver.findCandidateGroup(nextGroup);
        group >= 0;
        group = resolver.findCandidateGroup(nextGroup)) {
      if (channel.isFull()) {
        getChannel().requestFollowUpRound();
        return;
      }
      if (!isSkipped(store, group)) {
        probeGroup(store, group, resolver.summarizeGroupWithoutCache(group));
      }
      nextGroup = group + 1;
    }
    if (!hasProbedSplitGroups) {
      hasProbedSplitGroups = true;
      // Each worker has some of the variants of a split group, and tests those.
      GroupStore localVariants = splitGroups.getLocalVariants();
      for (int group = 0; group < localVariants.getGroupCount(); group++) {
        probeGroup(localVariants, group, splitGroups.getSummary(group));
      }
    }
  }

  /** Tests the rows that the last round has requested. */
  void receiveRequests() {
    getChannel()
        .readMessages((reader, _) -> {
          while (reader.hasRemaining()) {
            addRequest(RowAddresses.readAddress(reader, context.getWorkerIndex()), reader);
          }
        });
    testPendingRequests();
  }

  /** Follows the last round. A key may repeat. */
  void drainUnwitnessedKeys(Consumer<GroupKey> consumer) {
    for (int i = 0; i < unwitnessedKeys.getSize(); i++) {
      consumer.accept(
          GroupKey.readFrom(unwitnessedKeys.getString(i).openReader(), determinant.grouping()));
    }
    unwitnessedKeys.releaseMemory();
  }

  /** Without weights and exceptions, the largest variant has the top value of every column. */
  private boolean isSkipped(GroupStore store, int group) {
    if (channel.getAggregateFormat().getWidth() > 1) {
      return false;
    }
    int largest = store.getFirstVariant(group);
    long rowCount = 0;
    for (int variant = largest;
        variant != GroupStore.NONE;
        variant = store.getNextVariant(variant)) {
      rowCount += store.getRowCount(variant);
      largest = store.getRowCount(variant) > store.getRowCount(largest) ? variant : largest;
    }
    return rowCount == 0
        || (criteria.skipsGroup(rowCount, store.getRowCount(largest))
            && !hasExceptedCell(store.getValues(largest)));
  }

  private static boolean hasExceptedCell(ByteSlice values) {
    for (MessageReader cells = values.openReader(); cells.hasRemaining(); ) {
      if (TupleCursor.isExcepted(cells.readEncodedValue())) {
        return true;
      }
    }
    return false;
  }

  private void probeGroup(GroupStore store, int group, ByteSlice encodedSummary) {
    GroupSummary summary = channel.getSummaryFormat().wrapSummary(encodedSummary);
    List<Integer> columns = determinant.grouping().getValueColumns();
    testedVariants.clear();
    for (int position = 0; position < columns.size(); position++) {
      int column = columns.get(position);
      if (summary.isViolated(column)) {
        for (ValueAggregate top : criteria.listTestedValues(summary.decodeColumn(column))) {
          int variant = findLargestVariant(store, group, position, top.value());
          if (variant != GroupStore.NONE && !testedVariants.contains(variant)) {
            testedVariants.add(variant);
            sendRequest(store, group, variant);
          }
        }
      }
    }
  }

  /** Returns the variant with the most rows of those that have {@code value} at the position. */
  private static int findLargestVariant(GroupStore store, int group, int position, Value value) {
    int largest = GroupStore.NONE;
    long maxRowCount = 0;
    for (int variant = store.getFirstVariant(group);
        variant != GroupStore.NONE;
        variant = store.getNextVariant(variant)) {
      long rowCount = store.getRowCount(variant);
      if (rowCount > maxRowCount && hasValue(store.getValues(variant), position, value)) {
        largest = variant;
        maxRowCount = rowCount;
      }
    }
    return largest;
  }

  private static boolean hasValue(ByteSlice values, int position, Value value) {
    MessageReader cells = values.openReader();
    for (int skipped = 0; skipped < position; skipped++) {
      var _ = cells.readEncodedValue();
    }
    ByteSlice cell = cells.readEncodedValue();
    return !TupleCursor.isExcepted(cell) && value.equals(cell.openReader().readValue());
  }

  /** Prefers an indexed row, because those of a load are the ones that get repaired. */
  private void sendRequest(GroupStore store, int group, int variant) {
    addresses.clear();
    store.listAddresses(variant, addresses);
    if (addresses.isEmpty()) {
      unwitnessedKeys.addString(store.getKey(group));
      return;
    }
    long address = addresses.getLong(0);
    for (int i = 0; index != null && i < addresses.size(); i++) {
      if (RowAddresses.getKind(addresses.getLong(i)) == RowAddresses.Kind.VARIANT
          && RowAddresses.getWorker(addresses.getLong(i)) == context.getWorkerIndex()) {
        address = index.getRepresentative(RowAddresses.getIndex(addresses.getLong(i)));
      }
    }
    MessageWriter writer = getChannel().getWriter(RowAddresses.getWorker(address));
    RowAddresses.writeAddress(address, writer);
    writer.writeByteString(store.getKey(group));
  }

  private void addRequest(long address, MessageReader reader) {
    ByteSlice key = reader.readSlice();
    int[] rows = locator.listLocalRows(address);
    if (rows.length == 0) {
      unwitnessedKeys.addString(key);
      return;
    }
    pendingRequests.add(new Request(key, rows));
    if (pendingRequests.size() == MAX_PENDING_REQUEST_COUNT) {
      testPendingRequests();
    }
  }

  /** Reads the first rows in ascending order, because the storage overlaps those reads. */
  private void testPendingRequests() {
    Snapshot snapshot = context.getSnapshot();
    RowOrder order =
        RowOrder.sortRows(pendingRequests.stream().mapToInt(request -> request.rows[0]).toArray());
    for (int start = 0; start < order.rows().length; start += ROWS_PER_READ) {
      int end = Math.min(order.rows().length, start + ROWS_PER_READ);
      RowHistory[] histories = snapshot.getHistories(Arrays.copyOfRange(order.rows(), start, end));
      for (int i = start; i < end; i++) {
        Request request = pendingRequests.get(order.originalIndexes()[i]);
        if (!criteria.isWitness(determinant, histories[i - start])
            && Arrays.stream(request.rows, 1, request.rows.length)
                .noneMatch(row -> criteria.isWitness(determinant, snapshot.getHistory(row)))) {
          unwitnessedKeys.addString(request.key);
        }
      }
    }
    pendingRequests.clear();
  }
}
