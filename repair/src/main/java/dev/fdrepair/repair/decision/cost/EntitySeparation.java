package dev.fdrepair.repair.decision.cost;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups that a row shares with another entity. No candidate takes a value from such a
 * group, whatever the error rates and the directives are. {@link EntityTerm} weighs the cases with
 * less evidence. Thread-safe.
 */
public final class EntitySeparation {
  /** A column with at least this {@link KeyAgreement#getIdentifierWeight} is an identifier. */
  private static final double MIN_IDENTIFIER_WEIGHT = 0.5;

  /** This many different identifiers separate two entities that have further differences. */
  private static final int MIN_IDENTIFIER_COUNT = 2;

  /** The same for all differences, of which one that is no identifier counts half. */
  private static final double MIN_DIFFERENCE_COUNT = 3;

  /** The same for two members of a household, who have fewer columns in which they can differ. */
  private static final double MIN_HOUSEHOLD_DIFFERENCE_COUNT = 2.5;

  /** Rows that share less information than this may agree by chance, as in a state or a gender. */
  private static final double MIN_AGREEMENT_INFORMATION = 3;

  private final RuleIndex rules;
  private final ErrorModel errors;
  private final KeyAgreement agreement;

  /** By determinant, the result of {@link #listEntityDeterminants}. */
  private final int[][] entityDeterminants;

  EntitySeparation(RuleIndex rules, ErrorModel errors, KeyAgreement agreement) {
    this.rules = rules;
    this.errors = errors;
    this.agreement = agreement;
    entityDeterminants = new int[rules.getDeterminantCount()][];
    Arrays.setAll(entityDeterminants, this::listEntityDeterminants);
  }

  /**
   * Returns those of {@code conflicts} whose values identify two entities. The conflicts of one
   * group must be adjacent.
   */
  public List<Conflict> listSeparatingConflicts(ViolatingRow row, List<Conflict> conflicts) {
    List<Conflict> separating = List.of();
    for (int start = 0, end; start < conflicts.size(); start = end) {
      Group group = conflicts.get(start).group();
      end = start + 1;
      while (end < conflicts.size() && conflicts.get(end).group() == group) {
        end++;
      }
      if ((end - start > 1 || entityDeterminants[group.getDeterminant()].length > 0)
          && (canLeave(row, group) || rules.isProtectedKey(group.getDeterminant()))) {
        List<Conflict> ofGroup = conflicts.subList(start, end);
        List<Conflict> found =
            maySeparate(row, ofGroup) ? findSeparatingConflicts(row, ofGroup) : List.of();
        if (!found.isEmpty()) {
          separating = new ArrayList<>(separating);
          separating.addAll(found);
        }
      }
    }
    return separating;
  }

  /** A row that this pass has moved into {@code group} has yet to follow its new key. */
  public boolean canLeave(ViolatingRow row, Group group) {
    boolean hasRewritableInput = false;
    for (int input : rules.getInputs(group.getDeterminant())) {
      if (row.getTimeline().findRewrite(input) != null) {
        return false;
      }
      hasRewritableInput |= row.isRewritable(input);
    }
    return hasRewritableInput;
  }

  /**
   * Tests the conditions of {@link #findSeparatingConflicts} that are cheap, and that most dirty
   * rows fail: an identifier conflicts, and either several rows have it or another column differs
   * too.
   */
  private boolean maySeparate(ViolatingRow row, List<Conflict> conflicts) {
    Group group = conflicts.getFirst().group();
    int violatedCount = 0;
    for (int column : rules.getDependents(group.getDeterminant())) {
      violatedCount += group.getSummary().isViolated(column) ? 1 : 0;
    }
    for (Conflict conflict : conflicts) {
      Value value = row.getValue(conflict.column());
      Value other = conflict.conflicting().value();
      if (value != null
          && other != null
          && !hasChange(conflict)
          && !hasCopy(conflict)
          && (group.countRows(conflict.column(), value) > 1
              || (violatedCount > 1 && !ValueSimilarity.isOneKeystrokeApart(value, other)))
          && isIdentifier(group.getDeterminant(), conflict.column())) {
        return true;
      }
    }
    return false;
  }

  private List<Conflict> findSeparatingConflicts(ViolatingRow row, List<Conflict> conflicts) {
    Group group = conflicts.getFirst().group();
    boolean hasChange = Iterables.any(conflicts, EntitySeparation::hasChange);
    boolean hasOwnKey = hasOwnEntityKey(row, group);
    var identifiers = new IntArrayList();
    boolean hasConfirmedIdentifier = false;
    boolean hasDownstreamDifference = false;
    double differenceCount = 0;
    int differentColumnCount = 0;
    for (int column : rules.getDependents(group.getDeterminant())) {
      Conflict conflict = Iterables.find(conflicts, other -> other.column() == column, null);
      // The violation of an implied rule waits for that of its first link, so it has no conflict
      // yet.
      Value other =
          conflict != null
              ? (hasChange(conflict) || hasCopy(conflict) ? null : conflict.conflicting().value())
              : hasChange ? null : findWaitingValue(row, group, column);
      Value value = other == null ? null : row.getValue(column);
      if (value == null || other == null || !areDifferentData(row, group, column, value, other)) {
        continue;
      }
      // Rows of the row's own entity that repeat a value show that it is no typo.
      boolean isConfirmed = hasOwnKey && group.countRows(column, value) > 1;
      if (isConfirmed || !ValueSimilarity.isOneKeystrokeApart(value, other)) {
        if (followsOtherConflict(conflicts, column)) {
          hasDownstreamDifference = true;
          continue;
        }
        differentColumnCount++;
        boolean isIdentifier = isIdentifier(group.getDeterminant(), column);
        differenceCount +=
            isIdentifier && hasKnownFormat(column, value) && hasKnownFormat(column, other)
                ? 1
                : 0.5;
        if (isIdentifier) {
          identifiers.add(column);
          hasConfirmedIdentifier |= isConfirmed;
        }
      }
    }
    differenceCount += hasDownstreamDifference ? 0.5 : 0;
    // A directive declares that the values of its column change within one entity.
    if (identifiers.intStream().allMatch(rules::prefersLatest)) {
      return List.of();
    }
    IntList missing =
        differentColumnCount < MIN_IDENTIFIER_COUNT || hasChange
            ? IntList.of()
            : listMissingIdentifiers(row, group);
    boolean isSeparate =
        (((hasConfirmedIdentifier || identifiers.size() >= MIN_IDENTIFIER_COUNT)
                    && (hasOwnKey
                        || outweighsAgreement(
                            row, group, identifiers, IntList.of(), differenceCount)))
                || (!missing.isEmpty()
                    && outweighsAgreement(row, group, identifiers, missing, differenceCount)))
            && !hasCopiedRecord(row, conflicts)
            && !isKeyConfirmed(row, group, identifiers);
    return isSeparate
        ? conflicts.stream().filter(conflict -> identifiers.contains(conflict.column())).toList()
        : List.of();
  }

  /** Returns the identifiers that cannot be compared, because the row or all others lack them. */
  private IntList listMissingIdentifiers(ViolatingRow row, Group group) {
    var missing = new IntArrayList();
    for (int column : rules.getDependents(group.getDeterminant())) {
      if (isIdentifier(group.getDeterminant(), column)
          && !row.hasException(column)
          && (NullMarkers.isAbsent(rules.getTable(), column, row.getDependentValue(group, column))
              || (group.getSummary().isViolated(column)
                  && Iterables.all(
                      group.getSummary().getColumn(column).topValues(),
                      other ->
                          other.value().equals(row.getValue(column))
                              || NullMarkers.isAbsent(rules.getTable(), column, other.value()))))) {
        missing.add(column);
      }
    }
    return missing;
  }

  /** One wrong key that was copied with its dependents is one difference. */
  private boolean followsOtherConflict(List<Conflict> conflicts, int column) {
    return Iterables.any(
        conflicts,
        conflict ->
            conflict.column() != column
                && rules.hasPath(conflict.column(), column)
                && !rules.hasPath(column, conflict.column())
                && NullMarkers.isRealValue(
                    rules.getTable(), conflict.column(), conflict.own().value())
                && NullMarkers.isRealValue(
                    rules.getTable(), conflict.column(), conflict.conflicting().value())
                && !rules.hasPath(
                    conflict.column(), rules.getKeyColumns(conflict.group().getDeterminant())[0]));
  }

  /**
   * Returns the most frequent value beside the row's in a violated column that needs no decision
   * yet.
   */
  private @Nullable Value findWaitingValue(ViolatingRow row, Group group, int column) {
    GroupSummary summary = group.getSummary();
    if (summary.isViolated(column)
        && !rules.requiresDecision(group.getDeterminant(), column, summary)
        && !row.hasException(column)) {
      for (ValueAggregate aggregate : summary.getColumn(column).topValues()) {
        if (!aggregate.value().equals(row.getValue(column))) {
          return aggregate.value();
        }
      }
    }
    return null;
  }

  private boolean isIdentifier(int determinant, int column) {
    return errors.getValueModel(column).getMinorityCellShare() < SharedKeyTerm.MAX_MINORITY_SHARE
        && agreement.getIdentifierWeight(determinant, column)
                * Math.min(
                    1,
                    errors.getValueModel(column).getEntropy() / LossFunction.MIN_IDENTIFIER_ENTROPY)
            >= MIN_IDENTIFIER_WEIGHT;
  }

  private boolean areDifferentData(
      ViolatingRow row, Group group, int column, Value value, Value other) {
    return rules.findReferenceValue(group, column) == null
        && !row.getTimeline().hasChangedInGroup(group.getDeterminant(), column)
        && isWellFormed(column, value)
        && isWellFormed(column, other)
        && !ValueSimilarity.isOtherForm(value, other);
  }

  private static boolean hasChange(Conflict conflict) {
    return isChange(conflict.own().support()) || isChange(conflict.conflicting().support());
  }

  /** The write history judges a value that an edit or a load has changed under the same key. */
  private static boolean isChange(Support support) {
    return support.editCount() + support.loadedRowCount() > 0
        && support.states().acceptedCount() == 0
        && !support.hasOnlyMovedRows();
  }

  private static boolean hasCopy(Conflict conflict) {
    return isCopy(conflict.own().support()) || isCopy(conflict.conflicting().support());
  }

  /** A value that another entity has is no copy of the conflicting one. */
  private static boolean isCopy(Support support) {
    return support.isDegraded() && support.sharingEvidence() <= 0;
  }

  private boolean isWellFormed(int column, Value value) {
    return !NullMarkers.isMarker(rules.getTable(), column, value)
        && !NullMarkers.isMissingValue(rules.getTable(), column, value)
        && !errors.getValueModel(column).isMalformed(value);
  }

  private boolean hasKnownFormat(int column, Value value) {
    ValueModel values = errors.getValueModel(column);
    return values.getDomain().isFreeText() || !values.hasUnknownFormat(value);
  }

  /** Returns the unknown groups that can show that the row's key of {@code group} is right. */
  public List<Group> listUpstreamLookups(ViolatingRow row, Group group) {
    List<Group> lookups = new ArrayList<>();
    for (int input : rules.getInputs(group.getDeterminant())) {
      for (int upstream : rules.getDeterminantsOf(input)) {
        Group other = row.findGroup(upstream, row);
        if (other != null && !other.isKnown()) {
          lookups.add(other);
        }
      }
    }
    return lookups;
  }

  /**
   * Whether rows with other identifiers have both the row's key and one that determines it, such as
   * its order.
   */
  private boolean isKeyConfirmed(ViolatingRow row, Group group, IntList identifiers) {
    long ownRowCount = countOwnRows(row, group, identifiers);
    for (int input : rules.getInputs(group.getDeterminant())) {
      boolean isConfirmed =
          !row.isRewritable(input) && !rules.isProtectedKey(group.getDeterminant());
      for (int upstream : rules.getDeterminantsOf(input)) {
        Group other = row.findKnownGroup(upstream);
        isConfirmed |=
            other != null
                && !rules.hasPath(input, rules.getKeyColumns(upstream)[0])
                && other.countRows(input, row.getValue(input)) > ownRowCount;
      }
      if (!isConfirmed) {
        return false;
      }
    }
    return true;
  }

  private static long countOwnRows(ViolatingRow row, Group group, IntList identifiers) {
    return identifiers
        .intStream()
        .mapToLong(column -> group.countRows(column, row.getValue(column)))
        .reduce(1, Math::max);
  }

  /**
   * Whether the differences show two entities in spite of the identifiers that they share. Two
   * members of a household share its key, such as a phone, that key's dependents, and often a
   * surname.
   *
   * @param missing the identifiers that count as differences, because a row that agrees in nothing
   *     else cannot show more of them
   */
  private boolean outweighsAgreement(
      ViolatingRow row, Group group, IntList identifiers, IntList missing, double differenceCount) {
    if (differenceCount + missing.size() < MIN_HOUSEHOLD_DIFFERENCE_COUNT) {
      return false;
    }
    IntList shared = listSharedIdentifiers(row, group, identifiers);
    int key = rules.getKeyColumns(group.getDeterminant())[0];
    return shared.isEmpty()
        ? differenceCount + missing.size() >= MIN_DIFFERENCE_COUNT
            && differenceCount >= MIN_HOUSEHOLD_DIFFERENCE_COUNT
            && (missing.isEmpty()
                || agreement.measureInformation(
                        row, row, group, countOwnRows(row, group, identifiers))
                    < MIN_AGREEMENT_INFORMATION)
        : IntStream.concat(shared.intStream(), missing.intStream())
            .anyMatch(householdKey ->
                rules.getDeterminantsWithInput(householdKey).length > 0
                    && !rules.hasPath(householdKey, key)
                    && shared
                            .intStream()
                            .filter(column ->
                                column != householdKey && !rules.hasPath(householdKey, column))
                            .count()
                        < MIN_IDENTIFIER_COUNT
                    && identifiers
                        .intStream()
                        .noneMatch(column -> rules.hasPath(householdKey, column)));
  }

  /** Returns the row's identifiers that rows without its values in {@code identifiers} have too. */
  private IntList listSharedIdentifiers(ViolatingRow row, Group group, IntList identifiers) {
    long ownRowCount = countOwnRows(row, group, identifiers);
    var shared = new IntArrayList();
    for (int column : rules.getDependents(group.getDeterminant())) {
      Value value = row.getDependentValue(group, column);
      if (value != null
          && isIdentifier(group.getDeterminant(), column)
          && group.countRows(column, value) > ownRowCount
          && isWellFormed(column, value)) {
        shared.add(column);
      }
    }
    return shared;
  }

  /**
   * Whether the row combines two entities, because it also conflicts under an equivalent key.
   * Taking the values of one of them then only removes a copy of the other.
   */
  private boolean hasCopiedRecord(ViolatingRow row, List<Conflict> conflicts) {
    int key = rules.getKeyColumns(conflicts.getFirst().group().getDeterminant())[0];
    for (Conflict conflict : conflicts) {
      for (int determinant : rules.getDeterminantsWithInput(conflict.column())) {
        if (rules.hasPath(conflict.column(), key)
            && row.hasViolationUnder(determinant)
            && agreement.measureInformation(
                    row, row, conflict.group(), conflict.own().support().rowCount())
                > 0) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Whether another key than that of {@code group}, such as a customer's id beside a phone,
   * identifies the row's entity, and no row contradicts it. The conflicting rows then have another
   * such key.
   */
  private boolean hasOwnEntityKey(ViolatingRow row, Group group) {
    for (int upstream : entityDeterminants[group.getDeterminant()]) {
      if (!row.hasViolationUnder(upstream)
          && rules.getTable().getKey(row, Ints.asList(rules.getKeyColumns(upstream)), List.of())
              != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the determinants upstream of {@code determinant} that have rules for several of its
   * identifiers too.
   */
  private int[] listEntityDeterminants(int determinant) {
    int key = rules.getKeyColumns(determinant)[0];
    return Arrays.stream(rules.getDeterminantsOf(key))
        .filter(upstream -> !rules.hasPath(key, rules.getKeyColumns(upstream)[0]))
        .filter(upstream ->
            Arrays.stream(rules.getDependents(upstream))
                    .filter(column -> Ints.contains(rules.getDependents(determinant), column))
                    .filter(
                        column -> isIdentifier(determinant, column) && !rules.prefersLatest(column))
                    .count()
                >= MIN_IDENTIFIER_COUNT)
        .toArray();
  }
}
