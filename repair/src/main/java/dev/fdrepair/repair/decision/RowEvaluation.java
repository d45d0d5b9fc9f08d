package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.decision.cost.CostFunction;
import dev.fdrepair.repair.decision.cost.DirectiveTerm;
import dev.fdrepair.repair.decision.cost.NewValueTerm;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One row's part in an iteration: its leads before the vote, and its repair after it. Not
 * thread-safe.
 */
final class RowEvaluation {

  /**
   * A repair that a row makes.
   *
   * @param margin the log odds by which the row lost the violation that causes the repair
   * @param oldValueProbability the probability that the row was right, instead of or beside its
   *     conflicting rows
   */
  record Choice(ViolatingRow row, RepairPlan plan, double margin, double oldValueProbability) {
    double getConfidence() {
      return (1 - oldValueProbability) * plan.probability();
    }
  }

  private static final double CLOSE_MARGIN = 1;

  /** {@link Parameter#MAX_CHALLENGER_DEFICIT} applies to a majority with more rows. */
  private static final int LARGE_MAJORITY_ROW_COUNT = 256;

  /** The lead of a value that must lose, which is less than that of any row that may win. */
  private static final double REJECTED_LEAD = -100 * DirectiveTerm.DIRECTIVE_COST;

  /** Fewer cells do not show whether a column is optional. */
  private static final int MIN_GAP_SAMPLE_SIZE = 200;

  private final RuleIndex rules;
  private final MisplacedRows misplacedRows;
  private final InferenceParameters parameters;
  private final CostFunction costs;
  private final MemoryAccount memory;
  private final ViolatingRow row;
  private final boolean allowsReverseLookups;
  private final int maxLookupBatchCount;
  private final long maxUnsampledRowCount;
  private List<Conflict> conflicts;

  /** The violations in which the row's value and the conflicting one identify two entities. */
  private List<Violation> separatingViolations = List.of();

  /** Those that would be among them if the row could give up its key. */
  private List<Violation> inseparableViolations = List.of();

  /** The violations that only a wrong key has brought the row into. */
  private List<Violation> misplacedViolations = List.of();

  private double[] leads;
  private List<Group> requests = List.of();
  private boolean isComplete;
  private int lookupBatchCount;
  private boolean lacksReverseLookup;
  private boolean isDeferred;

  /** Whether the key is suspect, whose reverse lookups only an iteration with a vote makes. */
  private boolean isLeftToVote;

  private @Nullable RowSearch suspendedSearch;
  private @Nullable RepairPlan plan;
  private @Nullable Choice choice;
  private @Nullable Choice withheldChoice;

  RowEvaluation(
      EngineContext context,
      DecisionModel model,
      ViolatingRow row,
      boolean allowsReverseLookups,
      int maxLookupBatchCount) {
    rules = context.rules();
    parameters = context.parameters();
    memory = context.memory();
    costs = model.costs();
    misplacedRows = model.misplacedRows();
    this.row = row;
    this.allowsReverseLookups = allowsReverseLookups;
    this.maxLookupBatchCount = maxLookupBatchCount;
    maxUnsampledRowCount =
        MajoritySamples.getMaxUnsampledRowCount(context.counter().getTableRowCount());
    conflicts = separateEntities();
    leads = new double[conflicts.size()];
  }

  /** Whether the search has ended, so that the leads are final. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns the groups that the search waits for. */
  List<Group> getRequests() {
    return requests;
  }

  /** Reopens the search if the sides of the row's violations have changed. */
  void refreshConflicts() {
    List<Violation> previous = separatingViolations;
    List<Conflict> current = separateEntities();
    if (!current.equals(conflicts) || !previous.equals(separatingViolations)) {
      conflicts = current;
      if (suspendedSearch != null) {
        suspendedSearch.releaseMemory();
        suspendedSearch = null;
      }
      leads = new double[conflicts.size()];
      isComplete = false;
    }
  }

  /** Marks the groups that the row shares with another entity, and returns all its conflicts. */
  private List<Conflict> separateEntities() {
    row.setSharedGroups(List.of());
    rejectCells();
    List<Conflict> all = listConflicts(_ -> true);
    List<Conflict> separating = costs.getSeparation().listSeparatingConflicts(row, all);
    inseparableViolations = List.of();
    if (Iterables.any(separating, this::hasProtectedKey)) {
      inseparableViolations =
          separating.stream().filter(this::hasProtectedKey).map(Conflict::getViolation).toList();
      separating = separating.stream().filter(conflict -> !hasProtectedKey(conflict)).toList();
    }
    for (int index = 0; !misplacedViolations.isEmpty() && index < all.size(); index++) {
      Conflict conflict = all.get(index);
      if (misplacedViolations.contains(conflict.getViolation())
          && costs.getSeparation().canLeave(row, conflict.group())
          && !separating.contains(conflict)) {
        separating = new ArrayList<>(separating);
        separating.add(conflict);
      }
    }
    if (separating.isEmpty()) {
      separatingViolations = List.of();
      return all;
    }
    separatingViolations = separating.stream().map(Conflict::getViolation).toList();
    row.setSharedGroups(separating.stream().map(Conflict::group).distinct().toList());
    return listConflicts(_ -> true);
  }

  private boolean hasProtectedKey(Conflict conflict) {
    return rules.isProtectedKey(conflict.group().getDeterminant());
  }

  /** Returns the conflict in which {@code repairs} take another entity's value, if any. */
  @Nullable Conflict findMergingConflict(List<CellRepair> repairs) {
    for (int index = 0; !inseparableViolations.isEmpty() && index < repairs.size(); index++) {
      Conflict conflict = repairs.get(index).conflict();
      if (conflict.violation() != null && inseparableViolations.contains(conflict.violation())) {
        return conflict;
      }
    }
    return null;
  }

  /**
   * Finds the cells that a directive favors, but that are errors. Such a cell loses in all groups
   * of the row, although only one of them may have the evidence.
   */
  private void rejectCells() {
    misplacedViolations = List.of();
    for (Violation violation : row.getViolations()) {
      int column = violation.getColumn();
      Violation.Side own = violation.findSide(row.getValue(column));
      if (own != null
          && own.support().isDegraded()
          && !own.support().hasOnlyCopies()
          && (rules.prefersLatest(column) || row.isTrusted() || violation.isRejected(own))) {
        row.rejectCell(column);
      }
      if (misplacedRows.isPartOfMove(row, violation)) {
        row.setEnteredGroup(violation.getGroup());
        // The row's weight would make a stale cell too costly, and so the whole move.
        if (row.isTrusted() && violation.hasUnreadMajority()) {
          row.rejectCell(column);
        }
      }
      int key = misplacedRows.findWrongKey(row, violation);
      if (key != RuleIndex.NONE && misplacedRows.isKeyConfirmed(row, violation)) {
        row.rejectCell(column);
      } else if (key != RuleIndex.NONE) {
        row.rejectCell(key);
        misplacedViolations = new ArrayList<>(misplacedViolations);
        misplacedViolations.add(violation);
      }
    }
    // A missing value has a time only as part of a record that wins another column, and only in a
    // column that many records lack and share, such as the unit of an address.
    for (Violation violation : row.getViolations()) {
      int column = violation.getColumn();
      Value value = rules.prefersLatest(column) ? row.getValue(column) : null;
      if (rules.prefersLatest(column)
          && NullMarkers.isAbsent(rules.getTable(), column, value)
          && row.getTimeline().getEditTime(column) == 0
          && (row.hasRejectedValue() || isUnexplainedGap(violation, value))) {
        row.rejectCell(column);
      }
    }
  }

  private boolean isUnexplainedGap(Violation violation, @Nullable Value value) {
    Violation.Side own = violation.findSide(value);
    if (own == null || own.support().time() == Recency.NONE) {
      return false;
    }
    ErrorModel errors = costs.getErrorModel();
    ValueModel values = errors.getValueModel(violation.getColumn());
    int key = rules.getKeyColumns(violation.getGroup().getDeterminant())[0];
    return values.getSampledCellCount() >= MIN_GAP_SAMPLE_SIZE
        && (values.isRareGap(value)
            || SharedValues.mayBeExclusive(values, errors.getValueModel(key)));
  }

  ViolatingRow getRow() {
    return row;
  }

  /** Returns the conflicts that the row had before the vote. */
  List<Conflict> getConflicts() {
    return conflicts;
  }

  /** Returns the log odds that the row is right in the conflict with {@code index}. */
  double getLead(int index) {
    return leads[index];
  }

  /** Whether the row has left its repair to a later iteration. */
  boolean isDeferred() {
    return isDeferred;
  }

  @Nullable Choice getChoice() {
    return choice;
  }

  /** Returns the repair under an approximate rule that was too uncertain, if any. */
  @Nullable Choice getWithheldChoice() {
    return withheldChoice;
  }

  /**
   * Whether the conflict with {@code index} is with a {@linkplain Violation#isTiedDefault tied
   * default}, and no other conflict questions the row's real value. The rows that share a default
   * are no evidence for it.
   */
  boolean outranksDefault(int index) {
    Conflict conflict = conflicts.get(index);
    int column = conflict.column();
    return isWithTiedDefault(conflict)
        && !conflict.own().support().isDegraded()
        && !SelectedValues.isOtherEntitysValue(conflict.own().support())
        && !row.sharesWithOtherEntity(conflict.group())
        && NullMarkers.isRealValue(rules.getTable(), column, conflict.own().value())
        && conflicts.stream()
            .allMatch(other ->
                other.column() == column
                    ? isWithTiedDefault(other)
                    : rules.prefersNewest(other.column())
                        || !Ints.contains(rules.getInputs(other.group().getDeterminant()), column));
  }

  /**
   * Whether the row's value in the conflict with {@code index} is rejected because another entity
   * has it. That entity may give it up in this vote, as the former user of a desk does.
   */
  boolean awaitsRelease(int index) {
    int column = conflicts.get(index).column();
    return row.isRejected(column)
        && Iterables.any(
            conflicts,
            conflict ->
                conflict.column() == column
                    && SelectedValues.isOtherEntitysValue(conflict.own().support()));
  }

  /**
   * Whether the row's search keeps an edit that a client has repeated. The conflicting rows do not
   * know that, so their leads must not outvote it.
   */
  boolean keepsConfirmedEdit(int index) {
    return leads[index] > 0 && row.getTimeline().isConfirmedEdit(conflicts.get(index).column());
  }

  private static boolean isWithTiedDefault(Conflict conflict) {
    return conflict.getViolation().isTiedDefault(conflict.conflicting().value())
        || conflict.getViolation().hasTiedAbsentValue();
  }

  /**
   * Whether the conflict with {@code index} is too close to decide without the rows of its
   * majority.
   */
  boolean requiresMajorityRows(int index) {
    Conflict conflict = conflicts.get(index);
    if (isLeftToVote) {
      return false;
    }
    if (conflict.getViolation().isOutranked(conflict.conflicting().value())
        || outranksDefault(index)) {
      return true;
    }
    RowTimeline timeline = row.getTimeline();
    int determinant = conflict.group().getDeterminant();
    boolean wasConsistent = timeline.wasConsistent(determinant, conflict.column());
    if (new SelectedValues(rules, costs.getErrorModel())
            .requiresCheck(conflict.column(), conflict.conflicting(), conflict.own())
        || mayBeDegraded(conflict, timeline.isAccepted(determinant, conflict.column()))) {
      return true;
    }
    if (exceedsChallengeBound(index)) {
      return false;
    }
    // In a noisy column, the unread rows often come from unreliable sources.
    double noise =
        Math.max(
            0,
            parameters.get(Parameter.DECISIVE_MARGIN)
                - costs.getErrorModel().getErrorCost(conflict.column(), 0));

    long rowCount = conflict.conflicting().support().rowCount();
    boolean mayDifferFromCounts =
        rowCount <= parameters.get(Parameter.MAX_READ_MAJORITY_ROW_COUNT)
            && (noise > 0
                || (rowCount
                        <= parameters.get(Parameter.MAX_READ_MAJORITY_RATIO)
                            * conflict.own().support().rowCount()
                    && !hasAcceptedConflictingValue(conflict)));
    double margin = mayDifferFromCounts ? parameters.get(Parameter.DECISIVE_MARGIN) + 2 * noise : 0;
    return wasConsistent
        || leads[index] > -margin
        || (leads[index] > -margin - NewValueTerm.MAX_NOVEL_VALUE_EVIDENCE && mayBeNovel(conflict));
  }

  /**
   * Whether a load has changed only this row away from the majority's value. The row's history then
   * shows what reading the majority would: the last pass accepted that value.
   */
  private boolean hasAcceptedConflictingValue(Conflict conflict) {
    RowTimeline timeline = row.getTimeline();
    Value value = conflict.conflicting().value();
    return conflict.own().support().loadedRowCount() == 1
        && value != null
        && value.equals(timeline.findPreviousValue(conflict.column()))
        && !timeline.needsVote(conflict.group().getDeterminant(), conflict.column());
  }

  /** Whether the majority may be a lossy copy or a stale value, as far as its sample shows. */
  private boolean mayBeDegraded(Conflict conflict, boolean isAccepted) {
    var loadedChanges = new LoadedChanges(rules, costs.getErrorModel());
    if (!loadedChanges.mayBeDegraded(conflict, isAccepted)) {
      return false;
    }
    Violation sampled = conflict.getViolation().createSampledViolation(conflict.own());
    if (sampled == null) {
      return true;
    }
    loadedChanges.markDegradedCopies(sampled);
    return sampled.getSides().getFirst().support().isDegraded()
        || sampled.getSides().getLast().support().time() > conflict.own().support().time();
  }

  private boolean isSampled(Conflict conflict) {
    return conflict.conflicting().support().rowCount() > maxUnsampledRowCount;
  }

  /**
   * Whether the row trails a large majority by more than {@link Parameter#MAX_CHALLENGER_DEFICIT}.
   * Each further row of a majority adds to its cost, so this bounds the rows that a loser selects.
   */
  private boolean exceedsChallengeBound(int index) {
    return conflicts.get(index).conflicting().support().rowCount() > LARGE_MAJORITY_ROW_COUNT
        && leads[index] < -parameters.get(Parameter.MAX_CHALLENGER_DEFICIT);
  }

  /**
   * Whether {@link SharedValues} has yet to test the row's value, and can find it to be a real
   * change.
   */
  private boolean mayBeNovel(Conflict conflict) {
    if (allowsReverseLookups || conflict.own().support().loadedRowCount() == 0) {
      return false;
    }
    Value value = conflict.own().value();
    Value conflicting = conflict.conflicting().value();
    ValueModel values = costs.getErrorModel().getValueModel(conflict.column());
    int[] keyColumns = rules.getKeyColumns(conflict.group().getDeterminant());
    return value != null
        && keyColumns.length == 1
        && SharedValues.mayBeExclusive(values, costs.getErrorModel().getValueModel(keyColumns[0]))
        && (conflicting == null || values.getSimilarityCost(value, conflicting) == 0)
        && values.getAnomalyCost(value, true) == 0;
  }

  /**
   * Returns the row's repair if it is so clear that no vote and no reverse lookup would change it.
   *
   * @param groupsToLoad receives the groups to read for the first vote, which samples the large
   *     ones itself
   */
  @Nullable Choice findUnambiguousChoice(Consumer<GroupKey> groupsToLoad) {
    boolean needsVote = !inseparableViolations.isEmpty();
    for (int index = 0; index < leads.length; index++) {
      Conflict conflict = conflicts.get(index);
      boolean isChallenged = requiresMajorityRows(index);
      if (isChallenged && !isSampled(conflict)) {
        groupsToLoad.accept(conflict.group().getKey());
      }
      needsVote |=
          isChallenged
              || row.getTimeline().needsVote(conflict.group().getDeterminant(), conflict.column())
              || misplacedRows.mayContradictSelectedKey(row, conflict.getViolation());
    }
    if (needsVote
        || plan == null
        || plan.gap() < parameters.get(Parameter.CLEAR_REPAIR_GAP)
        || lacksReverseLookup
        || !plan.affectedGroups().isEmpty()
        || mayBeUnreadMajority(plan.getCause())
        || Iterables.any(plan.repairs(), repair -> repair.isDetach() || repair.isStale())) {
      return null;
    }
    for (Conflict conflict : conflicts) {
      conflict.getViolation().setVerdict(new Violation.Verdict(conflict.conflicting().value(), 0));
    }
    Choice best = createChoice(plan);
    return isWithheld(best) ? null : best;
  }

  /** Searches with the groups known so far, until it is complete or requests further ones. */
  void advanceSearch() {
    requests = searchRepairs();
    isComplete = requests.isEmpty();
  }

  private List<Group> searchRepairs() {
    if (conflicts.isEmpty()) {
      return List.of();
    }
    boolean isFirstBatch = lookupBatchCount == 0;
    boolean canLookUp = lookupBatchCount++ < maxLookupBatchCount;
    if (isFirstBatch) {
      List<Group> lookups =
          new CandidateGenerator(rules, parameters, costs.getErrorModel())
              .listSuspectKeyLookups(row, conflicts);
      if (!lookups.isEmpty()) {
        row.markSuspectKey();
        if (!allowsReverseLookups) {
          isLeftToVote = true;
          return List.of();
        }
      }
      lookups = addUpstreamLookups(lookups);
      if (canLookUp && !lookups.isEmpty()) {
        return lookups;
      }
    } else if (!separatingViolations.isEmpty()) {
      refreshConflicts();
    }

    RowSearch search =
        suspendedSearch != null
            ? suspendedSearch
            : new RowSearch(rules, parameters, costs, memory, row, conflicts);
    suspendedSearch = null;
    if (isFirstBatch) {
      var restoration = new Restoration(rules, costs.getErrorModel(), row, conflicts);
      if (search.tryRestoration(restoration)) {
        takeResult(search);
        return List.of();
      }
      List<Group> groups = restoration.listPredictedLookups();
      if (canLookUp && !groups.isEmpty()) {
        search.releaseMemory();
        return groups;
      }
    }
    // A vote has few batches, so a search that outlasts the first requests whatever it may need.
    boolean requestsAllGroups = allowsReverseLookups && !isFirstBatch;
    search.searchRepairs(canLookUp && !requestsAllGroups);
    if (canLookUp) {
      List<Group> groups = search.listUnknownGroups();
      if (allowsReverseLookups) {
        groups.addAll(search.listReverseLookups());
      }
      if (!groups.isEmpty()) {
        search.suspendSearch();
        suspendedSearch = search;
        if (requestsAllGroups) {
          row.addUnknownGroups(groups);
        }
        return groups;
      }
    }
    lacksReverseLookup = !allowsReverseLookups && !search.listReverseLookups().isEmpty();
    takeResult(search);
    return List.of();
  }

  private List<Group> addUpstreamLookups(List<Group> lookups) {
    if (separatingViolations.isEmpty()) {
      return lookups;
    }
    Set<Group> groups = new LinkedHashSet<>(lookups);
    separatingViolations.forEach(violation ->
        groups.addAll(costs.getSeparation().listUpstreamLookups(row, violation.getGroup())));
    return new ArrayList<>(groups);
  }

  private void takeResult(RowSearch search) {
    Arrays.setAll(
        leads,
        index ->
            mustLose(conflicts.get(index))
                ? REJECTED_LEAD
                : search.computeLead(conflicts.get(index)));
    equalizeSeparatingLeads();
    plan = search.createPlan();
    search.releaseMemory();
  }

  private boolean mustLose(Conflict conflict) {
    return row.isRejected(conflict.column())
        || (!misplacedViolations.isEmpty()
            && Iterables.any(
                misplacedViolations, violation -> violation.getGroup() == conflict.group()));
  }

  /** With one lead in all identifiers of a group, one entity wins all of them. */
  private void equalizeSeparatingLeads() {
    for (Violation violation : separatingViolations) {
      int index = findConflictIndex(violation);
      for (Violation other : separatingViolations) {
        if (other.getGroup() == violation.getGroup()) {
          leads[index] = Math.min(leads[index], leads[findConflictIndex(other)]);
        }
      }
    }
  }

  /** Whether the row keeps a group that another entity has yet to leave. */
  private boolean awaitsSeparation(Group group) {
    return row.sharesWithOtherEntity(group)
        && separatingViolations.stream()
            .noneMatch(violation ->
                violation.getGroup() == group
                    && violation.isLostBy(row.getValue(violation.getColumn())));
  }

  /** Chooses the repair of the violations that the row has lost. */
  void chooseRepair(boolean defersDetach) {
    // A close violation waits for the row's clear ones, whose repair may settle it.
    double maxMargin = 0;
    for (Conflict conflict : listConflicts(violation -> violation.getVerdict() != null)) {
      maxMargin =
          Math.max(
              maxMargin,
              rules.getRule(conflict).isApproximate() ? 0 : computeMargin(conflict.getViolation()));
    }
    double minMargin =
        maxMargin >= parameters.get(Parameter.DECISIVE_MARGIN)
            ? CLOSE_MARGIN
            : Double.NEGATIVE_INFINITY;
    Predicate<Violation> isClear =
        violation ->
            violation.getVerdict() != null
                && computeMargin(violation) >= minMargin
                && !awaitsSeparation(violation.getGroup());
    Choice best = findChoice(listConflicts(isClear));
    if (best == null) {
      return;
    }
    // The conflicting rows that the row has beaten may follow it, which makes the detach
    // unnecessary.
    if (defersDetach
        && Iterables.any(
            best.plan().repairs(), repair -> repair.isDetach() || repair.overrulesEdit())
        && Iterables.any(
            conflicts,
            conflict -> isWon(conflict) && !row.sharesWithOtherEntity(conflict.group()))) {
      isDeferred = true;
      return;
    }
    if (isWithheld(best)) {
      choice =
          findChoice(
              listConflicts(
                  isClear.and(violation ->
                      !violation.getRule().isApproximate()
                          || (violation.isPrescribed()
                              && violation.getRule().referenceTable() == null))));
      withheldChoice = choice == null ? best : null;
    } else {
      choice = best;
    }
  }

  private static boolean isWon(Conflict conflict) {
    Violation violation = conflict.getViolation();
    return violation.getVerdict() == null || !violation.isLostBy(conflict.own().value());
  }

  /** A reviewer has chosen the value, so no confidence is needed. */
  private boolean appliesResolution(CellRepair repair) {
    Conflict conflict = repair.conflict();
    return rules.getRule(conflict).referenceTable() == null
        && repair.column() == conflict.column()
        && repair.newValue() != null
        && Objects.equals(
            repair.newValue(), rules.findReferenceValue(conflict.group(), conflict.column()));
  }

  private boolean isWithheld(Choice best) {
    return Iterables.any(
            best.plan().repairs(),
            repair ->
                rules.getRule(repair.conflict()).isApproximate() && !appliesResolution(repair))
        && (best.getConfidence() < Rule.MIN_APPROXIMATE_CONFIDENCE
            || Iterables.any(best.plan().repairs(), DecisionWriter::writesDetachedNull));
  }

  /**
   * Correlated rows may owe their conflict to a wrong key that they hold as the majority of an
   * upstream group. That explains no marker which a load has written over an accepted NULL.
   */
  private boolean mayBeUnreadMajority(Conflict conflict) {
    if (conflict.own().support().rowCount() <= 1) {
      return false;
    }
    boolean replacesNull =
        conflict.conflicting().value() == null
            && NullMarkers.isMarker(rules.getTable(), conflict.column(), conflict.own().value());
    for (int input : rules.getInputs(conflict.group().getDeterminant())) {
      if (rules.getDeterminantsOf(input).length > 0
          && (!replacesNull || row.getTimeline().getHistory(input).isNew())) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Choice findChoice(List<Conflict> lostConflicts) {
    if (lostConflicts.isEmpty()) {
      return null;
    }
    RepairPlan best = plan;
    if (!lostConflicts.equals(conflicts)) {
      var search = new RowSearch(rules, parameters, costs, memory, row, lostConflicts);
      search.searchRepairs(false);
      best = search.createPlan();
      search.releaseMemory();
    }
    return best == null ? null : createChoice(best);
  }

  private Choice createChoice(RepairPlan best) {
    double margin = Double.POSITIVE_INFINITY;
    for (CellRepair repair : best.repairs()) {
      Violation violation = repair.conflict().violation();
      if (violation != null) {
        margin = Math.min(margin, computeMargin(violation));
      }
    }
    return new Choice(
        row,
        best,
        margin,
        findMergingConflict(best.repairs()) != null
            ? 1
            : new Confidence(rules, costs).estimateOldValueProbability(row, best, margin));
  }

  private double computeMargin(Violation violation) {
    int index = findConflictIndex(violation);
    return VoteAggregator.computeMargin(violation, index < leads.length ? leads[index] : 0);
  }

  /** Returns the number of conflicts if the row had none in {@code violation}. */
  private int findConflictIndex(Violation violation) {
    int index = 0;
    while (index < conflicts.size() && conflicts.get(index).violation() != violation) {
      index++;
    }
    return index;
  }

  private List<Conflict> listConflicts(Predicate<Violation> filter) {
    List<Conflict> result = new ArrayList<>(row.getViolations().size());
    for (Violation violation : row.getViolations()) {
      int column = violation.getColumn();
      Value value = row.getValue(column);
      Violation.Side conflicting = violation.findConflictingSide(value);
      if (conflicting != null && filter.test(violation)) {
        Violation.Side own = violation.findSide(value);
        if (own != null && row.isRejected(column)) {
          own = new Violation.Side(value, own.support().asRejected());
        }
        result.add(
            new Conflict(
                violation.getGroup(),
                column,
                removeDirectives(
                    violation,
                    own != null
                        ? own
                        : new Violation.Side(
                            value,
                            row.createSupport(violation.getGroup().getDeterminant(), column))),
                removeDirectives(violation, conflicting),
                violation,
                false));
      }
    }
    return result;
  }

  /**
   * A directive ranks the versions of one entity, and does not show which of two entities owns a
   * key.
   */
  private Violation.Side removeDirectives(Violation violation, Violation.Side side) {
    if (!row.sharesWithOtherEntity(violation.getGroup())) {
      return side;
    }
    Support support = side.support().withoutTrust();
    return new Violation.Side(
        side.value(),
        rules.prefersNewest(violation.getColumn())
            ? support.withEdits(Support.Edits.NONE)
            : support);
  }
}
