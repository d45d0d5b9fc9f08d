package dev.fdrepair.repair.count;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.RuleSet.Trust;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * The keys and results of one {@link GroupCounter#lookUpGroups} call. All workers agree on a list
 * of the call's groupings, so that a message names one by its <em>grouping number</em>. Different
 * threads may set the summaries of different keys.
 */
final class LookupBatch {
  private final List<GroupKey> keys;
  private final GroupSummary[] summaries;
  private final Map<Grouping, IntList> keyIndexesByGrouping = new LinkedHashMap<>();
  private final List<Grouping> groupings;

  /** A collective call of one reduction. */
  LookupBatch(Exchange exchange, List<GroupKey> keys) {
    this.keys = List.copyOf(keys);
    summaries = new GroupSummary[keys.size()];
    for (int keyIndex = 0; keyIndex < summaries.length; keyIndex++) {
      keyIndexesByGrouping
          .computeIfAbsent(this.keys.get(keyIndex).grouping(), _ -> new IntArrayList())
          .add(keyIndex);
    }
    byte[] localGroupings = encodeGroupings(keyIndexesByGrouping.keySet());
    groupings = decodeGroupings(exchange.reduceAll(localGroupings, LookupBatch::mergeGroupings));
  }

  List<Grouping> getGroupings() {
    return groupings;
  }

  int[] getKeyIndexes(int groupingNumber) {
    return keyIndexesByGrouping
        .getOrDefault(groupings.get(groupingNumber), IntList.of())
        .toIntArray();
  }

  GroupKey getKey(int keyIndex) {
    return keys.get(keyIndex);
  }

  void setSummary(int keyIndex, GroupSummary summary) {
    summaries[keyIndex] = summary;
  }

  /** Must be called after every key's summary has been set. */
  List<GroupSummary> getSummaries() {
    return List.of(summaries);
  }

  private static byte[] mergeGroupings(byte[] left, byte[] right) {
    var union = new LinkedHashSet<>(decodeGroupings(left));
    return union.addAll(decodeGroupings(right)) ? encodeGroupings(union) : left;
  }

  private static byte[] encodeGroupings(Collection<Grouping> groupings) {
    var writer = new MessageWriter();
    writer.writeList(
        groupings,
        grouping -> {
          writer.writeList(grouping.getKeyColumns(), column -> writer.writeVarint(column));
          writer.writeList(
              grouping.getConditions(), condition -> writeCondition(writer, condition));
          writer.writeList(grouping.getValueColumns(), column -> writer.writeVarint(column));
          writer.writeList(grouping.getTrusts(), trust -> writeTrust(writer, trust));
        });
    return writer.toByteArray();
  }

  private static List<Grouping> decodeGroupings(byte[] encoded) {
    var reader = new MessageReader(encoded);
    return reader.readList(() ->
        new Grouping(
            reader.readList(reader::readInt),
            reader.readList(() -> readCondition(reader)),
            reader.readList(reader::readInt),
            reader.readList(() -> new Trust(readCondition(reader), reader.readInt()))));
  }

  private static void writeTrust(MessageWriter writer, Trust trust) {
    writeCondition(writer, trust.condition());
    writer.writeVarint(trust.weight());
  }

  private static void writeCondition(MessageWriter writer, Condition condition) {
    writer.writeVarint(condition.column());
    writer.writeValue(condition.value());
  }

  private static Condition readCondition(MessageReader reader) {
    return new Condition(reader.readInt(), reader.readNonNullValue());
  }
}
