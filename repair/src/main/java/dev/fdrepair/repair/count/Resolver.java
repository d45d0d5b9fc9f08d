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
import java.util.function.BiConsumer;

/**
 * The resolver's role for one grouping: it keeps the exact counts of its groups. Lookups and row
 * requests wait for the second phase of a call, when all updates have arrived.
 */
final class Resolver {
  private final GroupingContext context;
  private final Map<Tuple, StoredGroup> groups = new HashMap<>();

  /** The groups that violated a rule when they were last checked, or have changed since. */
  private List<StoredGroup> suspects = new ArrayList<>();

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
      case Update update ->
          getGroupForChange(update.key()).addDeltas(update.deltas(), context.getMessageCodec());
      case Lookup lookup -> pendingLookups.add(lookup);
      case RowRequest(Tuple key) -> pendingRowRequests.add(key);
    }
  }

  void handlePartialSummary(PartialSummary part, int sender) {
    getGroupForChange(part.key())
        .replacePart(
            sender,
            context.getSummaryCodec().decodeSummary(part.summary(), context.getValueColumns()));
  }

  /** Answers the pending lookups, whose grouping numbers refer to {@code callGroupings}. */
  void answerLookups(List<Grouping> callGroupings) {
    for (Lookup lookup : pendingLookups) {
      GroupSummary summary = loadGroup(lookup.key()).getSummary(context);
      List<Integer> columns = callGroupings.get(lookup.groupingNumber()).getValueColumns();
      byte[] encoded = context.getSummaryCodec().encodeSummary(summary, columns);
      context.sendMessage(lookup.requester(), new Answer(lookup.lookupId(), encoded));
    }
    pendingLookups.clear();
  }

  /** Visits the key and the group of each pending row request, and forgets the requests. */
  void drainRequestedGroups(BiConsumer<Tuple, ResolvedGroup> visitor) {
    pendingRowRequests.forEach(key -> visitor.accept(key, loadGroup(key)));
    pendingRowRequests.clear();
  }

  /** Visits the groups that are violated in any value column. */
  void visitViolatingGroups(BiConsumer<Tuple, ResolvedGroup> visitor) {
    List<StoredGroup> violating = new ArrayList<>();
    for (StoredGroup stored : suspects) {
      ResolvedGroup group = stored.loadGroup(context.getMessageCodec());
      stored.setSuspect(group.isViolated(context));
      if (stored.isSuspect()) {
        violating.add(stored);
        visitor.accept(stored.getKey(), group);
      }
    }
    suspects = violating;
  }

  private ResolvedGroup loadGroup(Tuple key) {
    StoredGroup stored = groups.get(key);
    return stored == null ? new VariantGroup() : stored.loadGroup(context.getMessageCodec());
  }

  private StoredGroup getGroupForChange(Tuple key) {
    StoredGroup stored = groups.computeIfAbsent(key, StoredGroup::new);
    if (!stored.isSuspect()) {
      stored.setSuspect(true);
      suspects.add(stored);
    }
    return stored;
  }
}
