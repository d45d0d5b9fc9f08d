package dev.fdrepair.repair.check;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Booleans;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stops a pass in which {@code prefer latest} would replace different values with one text that has
 * two of the three signs of a marker: it replaces many values, it has few rows outside those
 * conflicts, and it lacks its column's usual digit. A real value that unrelated keys adopt at once
 * can have them too, so only the user can decide.
 */
public record UnlistedMarkers(WorkingTable table, GroupCounter counter, Exchange exchange) {
  /** Fewer are an ordinary change, such as two customers who move to one address. */
  private static final int MIN_SUSPECT_REPLACED_VALUE_COUNT = 4;

  private static final int MIN_REPLACED_VALUE_COUNT = 8;

  /** This many different values suffice in any number of groups. Fewer need half of the groups. */
  private static final int MAX_REPLACED_VALUE_COUNT = 32;

  private static final int MAX_MARKER_BYTES = 48;

  /** The map entries, key and record of one group, on its sender and on its owner. */
  private static final long BYTES_PER_GROUP = 600;

  private static final Reduction<Spread> SUM =
      new Reduction<>(new RecordCodec<>(Spread::writeTo, Spread::readFrom), Spread::add);
  private static final Reduction<Spread> ANY = new Reduction<>(SUM.codec(), (first, _) -> first);

  /**
   * The groups of one rule in which {@code value} is the newest, and its rows in them.
   *
   * @param replacedHashes the least distinct hashes of the values that it would replace
   */
  private record Spread(
      int ruleIndex, Value value, long groupCount, long rowCount, List<Integer> replacedHashes) {
    Spread add(Spread other) {
      return new Spread(
          ruleIndex,
          value,
          groupCount + other.groupCount,
          rowCount + other.rowCount,
          Stream.concat(replacedHashes.stream(), other.replacedHashes.stream())
              .distinct()
              .sorted()
              .limit(MAX_REPLACED_VALUE_COUNT)
              .toList());
    }

    boolean replacesManyValues() {
      return replacedHashes.size()
          >= Math.clamp(groupCount / 2, MIN_REPLACED_VALUE_COUNT, MAX_REPLACED_VALUE_COUNT);
    }

    void writeTo(MessageWriter writer) {
      writer.writeVarint(ruleIndex);
      writer.writeValue(value);
      writer.writeVarint(groupCount);
      writer.writeVarint(rowCount);
      writer.writeList(replacedHashes, writer::writeFixedInt);
    }

    static Spread readFrom(MessageReader reader) {
      return new Spread(
          reader.readInt(),
          reader.readNonNullValue(),
          reader.readVarint(),
          reader.readVarint(),
          reader.readList(reader::readFixedInt));
    }
  }

  /** Returns the message for one such value in {@code columns}, or none. Collective. */
  public List<String> findBreach(List<Integer> columns, Violations violations) {
    if (violations.isTableConsistent()) {
      return List.of();
    }
    List<Spread> spreads = findSpreads(columns, violations);
    List<GroupSummary> totals =
        counter.lookUpGroups(spreads.stream().map(this::createKey).toList());
    List<Value> messages =
        IntStream.range(0, spreads.size())
            .filter(index -> isSuspect(spreads.get(index), totals.get(index).rowCount()))
            .mapToObj(index -> describeSpread(spreads.get(index)))
            .sorted()
            .limit(1)
            .toList();
    return SortedLists.LEAST_VALUE.reduceAll(exchange, messages).stream()
        .map(Value::toString)
        .toList();
  }

  /** Several workers can have rows of one group, so its owner counts it. */
  private List<Spread> findSpreads(List<Integer> columns, Violations violations) {
    try (MemoryAccount memory = exchange.getMemory().openChild()) {
      Map<Value, Spread> spreadsByGroup = new HashMap<>();
      for (GroupRows group : violations.localGroups()) {
        for (Rule rule : group.determinant().rules()) {
          if (columns.contains(rule.dependent()) && !rule.isApproximate()) {
            findSpread(rule, group.summary().getColumn(rule.dependent()))
                .ifPresent(spread -> {
                  memory.reserveBytes(BYTES_PER_GROUP);
                  spreadsByGroup.put(
                      GroupIds.encodeGroup(rule.index(), group.key().values()), spread);
                });
          }
        }
      }
      Map<Value, Spread> spreadsByValue = new HashMap<>();
      for (Spread spread : ANY.reduceAtOwners(exchange, spreadsByGroup).values()) {
        spreadsByValue.merge(
            GroupIds.encodeGroup(spread.ruleIndex(), List.of(spread.value())), spread, Spread::add);
      }
      return SUM.reduceAtOwners(exchange, spreadsByValue).values().stream()
          .filter(spread -> isSuspect(spread, spread.rowCount()))
          .toList();
    }
  }

  /**
   * Whether the value of {@code spread}, which {@code totalRowCount} rows have, may be a marker.
   */
  private boolean isSuspect(Spread spread, long totalRowCount) {
    return spread.replacedHashes().size() >= MIN_SUSPECT_REPLACED_VALUE_COUNT
        && Booleans.countTrue(
                spread.replacesManyValues(),
                totalRowCount <= 2 * spread.rowCount(),
                table.getDomain(getRule(spread).dependent()).lacksUsualDigit(spread.value()))
            >= 2;
  }

  /** Many keys do take one price or date at once, so a value with a digit is no candidate. */
  private static Optional<Spread> findSpread(Rule rule, ColumnSummary summary) {
    Value newest = summary.preferred() == null ? null : summary.preferred().value();
    if (summary.preferred() == null
        || newest == null
        || Recency.toEditTime(summary.preferred().recency()) != 0
        || newest.getLength() > MAX_MARKER_BYTES
        || CharMatcher.inRange('0', '9').matchesAnyOf(newest.toString())) {
      return Optional.empty();
    }
    long rowCount =
        summary.topValues().stream()
            .filter(top -> top.value().equals(newest))
            .mapToLong(ValueAggregate::rowCount)
            .findFirst()
            .orElse(1);
    return summary.topValues().stream()
        .filter(top -> !top.value().equals(newest))
        .findFirst()
        .map(top -> new Spread(rule.index(), newest, 1, rowCount, List.of(top.value().hashCode())));
  }

  private GroupKey createKey(Spread spread) {
    return new GroupKey(
        Grouping.createSizeOnly(getRule(spread).dependent(), table.getRuleSet()),
        List.of(spread.value()));
  }

  private Rule getRule(Spread spread) {
    return table.getRuleSet().rules().get(spread.ruleIndex());
  }

  private Value describeSpread(Spread spread) {
    Rule rule = getRule(spread);
    return Value.of(
        String.format(
            Locale.ROOT,
            "%s would replace the different values of %,d keys with one new value because of `prefer latest`; add `%s` if"
                + " it stands for a missing value, or pass --max-rewrite-share 1",
            rule.toMessageSubject(),
            spread.groupCount(),
            RulesFormatter.formatIgnore(
                table.getSchema(), new Condition(rule.dependent(), spread.value()))));
  }
}
