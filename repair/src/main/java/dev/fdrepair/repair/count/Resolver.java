package dev.fdrepair.repair.count;

import dev.fdrepair.repair.count.CountMessage.Answer;
import dev.fdrepair.repair.count.CountMessage.Lookup;
import dev.fdrepair.repair.count.CountMessage.PartialSummary;
import dev.fdrepair.repair.count.CountMessage.Request;
import dev.fdrepair.repair.count.CountMessage.RowRequest;
import dev.fdrepair.repair.count.CountMessage.Update;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The resolver's role for one grouping: it keeps the exact counts of its groups. Lookups and row
 * requests wait for the second phase of a call, when all updates have arrived.
 */
final class Resolver {
  private final GroupingContext context;
  private final Map<Tuple, ResolvedGroup> groups = new HashMap<>();

  /** The groups that violated a rule when they were last checked, or have changed since. */
  private List<ResolvedGroup> suspects = new ArrayList<>();

  private final List<Lookup> pendingLookups = new ArrayList<>();
  private final Set<Tuple> pendingRowRequests = new LinkedHashSet<>();

  Resolver(GroupingContext context) {
    this.context = context;
  }

  boolean hasGroup(Tuple key) {
    return groups.containsKey(key);
  }

  void handleRequest(Request request) {
    switch (request) {
      case Update update -> {
        var group = (VariantGroup) getGroupForChange(update.key(), VariantGroup::new);
        update.deltas().forEach(group::addDelta);
      }
      case Lookup lookup -> pendingLookups.add(lookup);
      case RowRequest(Tuple key) -> pendingRowRequests.add(key);
    }
  }

  void handlePartialSummary(PartialSummary part, int sender) {
    var group = (SplitGroup) getGroupForChange(part.key(), SplitGroup::new);
    group.replacePart(
        sender, context.getSummaryCodec().decodeSummary(part.summary(), context.getValueColumns()));
  }

  /** Answers the pending lookups, whose grouping numbers refer to {@code callGroupings}. */
  void answerLookups(List<Grouping> callGroupings) {
    for (Lookup lookup : pendingLookups) {
      ResolvedGroup group = groups.get(lookup.key());
      GroupSummary summary =
          (group == null ? new VariantGroup(lookup.key()) : group).getSummary(context);
      List<Integer> columns = callGroupings.get(lookup.groupingNumber()).getValueColumns();
      byte[] encoded = context.getSummaryCodec().encodeSummary(summary, columns);
      context.sendMessage(lookup.requester(), new Answer(lookup.lookupId(), encoded));
    }
    pendingLookups.clear();
  }

  /** Returns the existing groups of the pending row requests, and forgets the requests. */
  List<ResolvedGroup> drainRequestedGroups() {
    List<ResolvedGroup> requested =
        pendingRowRequests.stream().flatMap(key -> Stream.ofNullable(groups.get(key))).toList();
    pendingRowRequests.clear();
    return requested;
  }

  /** Returns the groups that are violated in any value column. */
  List<ResolvedGroup> findViolatingGroups() {
    List<ResolvedGroup> violating = new ArrayList<>();
    for (ResolvedGroup group : suspects) {
      if (group.isViolated(context)) {
        violating.add(group);
      } else {
        group.markConsistent();
      }
    }
    suspects = violating;
    return List.copyOf(violating);
  }

  private ResolvedGroup getGroupForChange(Tuple key, Function<Tuple, ResolvedGroup> factory) {
    ResolvedGroup group = groups.computeIfAbsent(key, factory);
    if (group.markSuspect()) {
      suspects.add(group);
    }
    return group;
  }
}
