package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The lookups that this worker makes in one call under one grouping. Not thread-safe. */
final class Lookups {
  /** The bit of a request id that asks only for the size of the group. */
  private static final int SIZE_ONLY = 1;

  private final GroupingChannel channel;
  private final ByteStringInterner distinctKeys;
  private final List<@Nullable GroupSummary> answers = new ArrayList<>();
  private final IntArrayList keyIds = new IntArrayList();
  private List<GroupKey> keys = List.of();

  /** A lookup at the owner of its key. */
  record Request(ByteSlice key, int requester, int requestId) {
    static Request readFrom(MessageReader reader, int requester) {
      return new Request(reader.readSlice(), requester, reader.readInt());
    }

    static Request readForwarded(MessageReader reader) {
      return readFrom(reader, reader.readInt());
    }

    /** Appends the fields that {@link #readForwarded} reads. */
    void forwardTo(MessageWriter writer) {
      writer.writeVarint(requester);
      writer.writeByteString(key);
      writer.writeVarint(requestId);
    }

    void sendAnswer(GroupingChannel channel, ByteSlice summary) {
      MessageWriter writer = channel.startMessage(MessageType.ANSWER, requester);
      writer.writeVarint(requestId);
      writer.writeByteString(
          (requestId & SIZE_ONLY) == 0
              ? summary
              : channel.getSummaryFormat().removeColumns(summary));
    }
  }

  Lookups(GroupingChannel channel) {
    this.channel = channel;
    distinctKeys = new ByteStringInterner(channel.getContext().slabs());
  }

  /**
   * Sends each distinct one of {@code requestedKeys} to its owner, if {@code filter} accepts the
   * encoded key and its hash.
   */
  void sendRequests(List<GroupKey> requestedKeys, KeyPredicate filter) {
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
        long keyHash = channel.hashKey(encodedKey.asSlice());
        if (filter.testKey(encodedKey.asSlice(), keyHash)) {
          MessageWriter writer =
              channel.startMessage(MessageType.LOOKUP, channel.getContext().getOwner(keyHash));
          writer.writeByteString(encodedKey);
          writer.writeVarint(2L * keyId + flag);
        }
      }
    }
  }

  ByteSlice getKey(int requestId) {
    return distinctKeys.getString(requestId / 2);
  }

  /** The summary refers to the message, so that answers are not copied. */
  void handleAnswer(MessageReader reader) {
    int requestId = reader.readInt();
    answers.set(requestId / 2, channel.getSummaryFormat().wrapSummary(reader.readSlice()));
  }

  /**
   * Returns the summary of each requested key, after the call's last round.
   *
   * @param localSummarizer returns the summary of an encoded key that got no answer, in bytes that
   *     do not change, or null
   */
  List<@Nullable GroupSummary> listSummaries(
      Function<ByteSlice, @Nullable ByteSlice> localSummarizer) {
    List<@Nullable GroupSummary> summaries = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      int keyId = keyIds.getInt(i);
      GroupSummary summary = answers.get(keyId);
      if (summary == null) {
        ByteSlice encoded = localSummarizer.apply(distinctKeys.getString(keyId));
        summary = encoded == null ? null : channel.getSummaryFormat().wrapSummary(encoded);
        answers.set(keyId, summary);
      }
      summaries.add(
          summary == null
              ? null
              : summary.withValueColumns(keys.get(i).grouping().getValueColumns()));
    }
    distinctKeys.releaseMemory();
    return summaries;
  }

  @FunctionalInterface
  interface KeyPredicate {
    boolean testKey(ByteSlice key, long keyHash);
  }
}
