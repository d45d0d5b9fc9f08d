package dev.fdrepair.repair.count.aggregate;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lookups of one call under one grouping: those that this worker makes, and those that it
 * receives as an owner. One thread at a time uses an instance.
 */
final class Lookups {
  /** The bit of a request id that asks only for the size of the group. */
  private static final int SIZE_ONLY = 1;

  private final GroupingChannel channel;
  private final ByteStringInterner distinctKeys;
  private final List<@Nullable GroupSummary> answers = new ArrayList<>();
  private final IntArrayList keyIds = new IntArrayList();
  private final List<Request> receivedRequests = new ArrayList<>();
  private List<GroupKey> keys = List.of();

  private record Request(ByteSlice key, int requester, int requestId) {}

  Lookups(GroupingChannel channel) {
    this.channel = channel;
    distinctKeys = new ByteStringInterner(channel.getContext().slabs());
  }

  static void sendAnswer(GroupingChannel channel, int requester, int requestId, ByteSlice summary) {
    MessageWriter writer = channel.startMessage(MessageType.ANSWER, requester);
    writer.writeVarint(requestId);
    writer.writeByteString(
        (requestId & SIZE_ONLY) == 0 ? summary : channel.getSummaryFormat().removeColumns(summary));
  }

  /** Sends each distinct one of {@code requestedKeys} to its owner, unless it is split. */
  void sendRequests(List<GroupKey> requestedKeys, GroupLoader loader, SplitGroups splitGroups) {
    keys = requestedKeys;
    var encodedKey = new MessageWriter();
    for (GroupKey key : keys) {
      encodedKey.clear();
      key.writeTo(encodedKey);
      int flag = key.grouping().getValueColumns().isEmpty() ? SIZE_ONLY : 0;
      int keyId = distinctKeys.internString(flag, encodedKey.asSlice());
      keyIds.add(keyId);
      if (keyId == answers.size()) {
        answers.add(null);
        sendRequest(encodedKey.asSlice(), 2 * keyId + flag, loader, splitGroups);
      }
    }
  }

  void handleRequest(MessageReader reader, int requester) {
    receivedRequests.add(new Request(reader.readSlice(), requester, reader.readInt()));
  }

  boolean hasReceivedRequests() {
    return !receivedRequests.isEmpty();
  }

  /** Must not be called while snapshot rows are on their way to {@code resolver}. */
  void answerRequests(Resolver resolver, GroupLoader loader) {
    for (Request request : receivedRequests) {
      int group = resolver.getStore().findGroup(request.key);
      if (group != GroupStore.NONE
          || !loader.tryForwardLookup(request.key, request.requester, request.requestId)) {
        sendAnswer(channel, request.requester, request.requestId, resolver.summarizeGroup(group));
      }
    }
    receivedRequests.clear();
  }

  /** The summary refers to the message, so that answers are not copied. */
  void handleAnswer(MessageReader reader) {
    int requestId = reader.readInt();
    answers.set(requestId / 2, channel.getSummaryFormat().wrapSummary(reader.readSlice()));
  }

  /** Returns the summary of each requested key, after the call's last round. */
  List<GroupSummary> listSummaries(SplitGroups splitGroups) {
    List<GroupSummary> summaries = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      int keyId = keyIds.getInt(i);
      GroupSummary summary = answers.get(keyId);
      if (summary == null) {
        ByteSlice key = distinctKeys.getString(keyId);
        checkState(splitGroups.isSplit(channel.hashKey(key)), "a lookup got no answer");
        summary =
            channel
                .getSummaryFormat()
                .wrapSummary(splitGroups.getSummary(splitGroups.getLocalVariants().findGroup(key)));
        answers.set(keyId, summary);
      }
      summaries.add(summary.withValueColumns(keys.get(i).grouping().getValueColumns()));
    }
    distinctKeys.releaseMemory();
    return summaries;
  }

  private void sendRequest(
      ByteSlice key, int requestId, GroupLoader loader, SplitGroups splitGroups) {
    long keyHash = channel.hashKey(key);
    if (!splitGroups.isSplit(keyHash)) {
      loader.announceKey(key);
      MessageWriter writer =
          channel.startMessage(MessageType.LOOKUP, channel.getContext().getOwner(keyHash));
      writer.writeByteString(key);
      writer.writeVarint(requestId);
    }
  }
}
