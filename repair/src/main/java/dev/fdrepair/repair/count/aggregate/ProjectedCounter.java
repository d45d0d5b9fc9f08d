package dev.fdrepair.repair.count.aggregate;

import com.google.common.primitives.Ints;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts a reverse grouping of a determinant whose resolvers have all its groups. After the first
 * round, they send each of their tuples, without the columns that the grouping lacks, to the owner
 * of its new key. Rewrites then keep those counts current.
 */
final class ProjectedCounter implements LookupCounter {
  private final GroupingChannel channel;
  private final GroupingCounter source;
  private final Resolver resolver;
  private final ChangeSender sender;
  private final List<Lookups.Request> receivedRequests = new ArrayList<>();
  private Lookups lookups;
  private boolean hasProjected;

  ProjectedCounter(CountContext context, Grouping grouping, GroupingCounter source) {
    this.source = source;
    channel = new GroupingChannel(context, grouping);
    resolver = new Resolver(channel);
    sender = new ChangeSender(channel);
    lookups = new Lookups(channel);
  }

  /** Whether {@code source} counts every row and every column of {@code grouping}. */
  static boolean canProject(GroupingCounter source, Grouping grouping) {
    Grouping sourceGrouping = source.getGrouping();
    List<Integer> columns = listCellColumns(grouping);
    return source.hasAllGroups()
        && grouping.isReverse()
        && grouping.getConditions().equals(sourceGrouping.getConditions())
        && columns.containsAll(sourceGrouping.getKeyColumns())
        && listCellColumns(sourceGrouping).containsAll(columns);
  }

  @Override
  public Grouping getGrouping() {
    return channel.getGrouping();
  }

  /** Returns an endpoint for {@link DirectLookups}. A call must have completed the projection. */
  LookupEndpoint createEndpoint() {
    return new ResolverEndpoint(new GroupingChannel(channel.getContext(), getGrouping()), resolver);
  }

  @Override
  public Channel getChannel() {
    return channel.getChannel();
  }

  @Override
  public void sendRewrites(int oldVersion) {
    sender.sendRewrites(oldVersion);
  }

  @Override
  public void sendLookups(List<GroupKey> keys) {
    lookups.sendRequests(keys, (_, _) -> true);
  }

  @Override
  public List<@Nullable GroupSummary> finishLookups() {
    List<@Nullable GroupSummary> summaries =
        lookups.listSummaries(_ -> {
          throw new IllegalStateException("a lookup got no answer");
        });
    lookups = new Lookups(channel);
    return summaries;
  }

  @Override
  public boolean hasWork() {
    return getChannel().hasReceivedMessages() || !receivedRequests.isEmpty() || !hasProjected;
  }

  /** The source must have received the messages of the same round. */
  @Override
  public void receiveMessages() {
    channel.readMessages(this::handleMessage);
    if (sender.finishRound() || !hasProjected) {
      if (!hasProjected && !source.expectsChanges()) {
        source.listStores().forEach(this::projectTuples);
        sender.sendChanges();
        hasProjected = true;
      }
      getChannel().requestFollowUpRound();
      return;
    }
    for (Lookups.Request request : receivedRequests) {
      request.sendAnswer(
          channel, resolver.summarizeGroup(resolver.getStore().findGroup(request.key())));
    }
    receivedRequests.clear();
  }

  private void handleMessage(MessageType type, MessageReader reader, int peer) {
    switch (type) {
      case CHANGES ->
          sender.readChanges(
              reader, peer, resolver.getStore(), resolver.openGroup(reader.readSlice()));
      case MORE_CHANGES -> sender.handleBacklog();
      case LOOKUP -> receivedRequests.add(Lookups.Request.readFrom(reader, peer));
      case ANSWER -> lookups.handleAnswer(reader);
      default -> throw type.createUnexpectedError();
    }
  }

  private void projectTuples(GroupStore store) {
    WorkingTable table = channel.getContext().table();
    int[] sourceKeyColumns = Ints.toArray(source.getGrouping().getKeyColumns());
    int[] sourceValueColumns = Ints.toArray(source.getGrouping().getValueColumns());
    int[] keyColumns = Ints.toArray(channel.getGrouping().getKeyColumns());
    int valueColumn = channel.getGrouping().getValueColumns().getFirst();
    var cells = new ByteSlice[table.getSchema().getColumnCount()];
    var key = new MessageWriter();
    long[] aggregate = new long[1];
    for (int group = 0; group < store.getGroupCount(); group++) {
      readCells(store.getKey(group), sourceKeyColumns, cells);
      for (int variant = store.getFirstVariant(group);
          variant != GroupStore.NONE;
          variant = store.getNextVariant(variant)) {
        aggregate[AggregateFormat.ROW_COUNT] = store.getRowCount(variant);
        if (aggregate[AggregateFormat.ROW_COUNT] == 0) {
          continue;
        }
        readCells(store.getValues(variant), sourceValueColumns, cells);
        key.clear();
        boolean isInGroup = TupleCursor.isKeyCell(table, valueColumn, cells[valueColumn]);
        for (int column : keyColumns) {
          isInGroup &= TupleCursor.isKeyCell(table, column, cells[column]);
          key.writeRawBytes(cells[column]);
        }
        if (isInGroup) {
          sender.addChange(key.asSlice(), cells[valueColumn], aggregate, ChangeSender.NO_ADDRESS);
        }
      }
    }
  }

  private static void readCells(ByteSlice encodedCells, int[] columns, ByteSlice[] cellsByColumn) {
    MessageReader reader = encodedCells.openReader();
    for (int column : columns) {
      cellsByColumn[column] = reader.readEncodedValue();
    }
  }

  private static List<Integer> listCellColumns(Grouping grouping) {
    return Stream.concat(grouping.getKeyColumns().stream(), grouping.getValueColumns().stream())
        .toList();
  }
}
