package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions that a value must meet for {@code prefer latest} or {@code trust} to select it. A
 * directive ranks the versions of one entity's value, and neither a damaged copy of a conflicting
 * value nor an unrelated entity's value is such a version. A client's edit always is, and so is a
 * value that may as well be a change or a correction. Thread-safe.
 */
record SelectedValues(RuleIndex rules, ErrorModel errors) {
  /** A column is exclusive from this sharing evidence, at which one value in 7 has several keys. */
  private static final double MIN_EXCLUSIVE_EVIDENCE = 2;

  private static final int MAX_SHORT_CODE_LENGTH = 4;

  /**
   * Whether the unread rows of {@code side} must be read, because only a directive speaks for them
   * against {@code other}.
   */
  boolean requiresCheck(int column, Violation.Side side, Violation.Side other) {
    return side.support().rowCount() <= other.support().rowCount()
        && isSelected(column, side, other);
  }

  /** Whether {@link SharedValues} must count the rows that have the first two sides' values. */
  boolean requiresLookup(Violation violation, boolean mayBeExclusive) {
    if (!isSelectedSingleRow(violation, 0) && !isSelectedSingleRow(violation, 1)) {
      return false;
    }
    // Of two similar keys, the one that no other row has is the typo.
    Value first = violation.getSides().get(0).value();
    Value second = violation.getSides().get(1).value();
    return mayBeExclusive
        || (rules.getDeterminantsWithInput(violation.getColumn()).length > 0
            && first != null
            && second != null
            && ValueSimilarity.isOneKeystrokeApart(first, second));
  }

  /** Compares the side with {@code rank}, which is 0 or 1, with the other of the first two. */
  private boolean isSelectedSingleRow(Violation violation, int rank) {
    List<Violation.Side> sides = violation.getSides();
    return sides.size() > 1
        && sides.get(rank).support().rowCount() == 1
        && isSelected(violation.getColumn(), sides.get(rank), sides.get(1 - rank));
  }

  /**
   * Rejects the selected values that are damaged copies, and returns the tests of those that other
   * entities have.
   *
   * @param violations those of one group, whose sides have their sharing evidence
   */
  List<RelatedEntities> rejectValues(List<Violation> violations) {
    for (Violation violation : violations) {
      rejectDamagedCopies(violations, violation);
    }
    List<RelatedEntities> tests = new ArrayList<>(0);
    for (Violation violation : violations) {
      Violation.Side side = findForeignSide(violations, violation);
      if (side != null && !errors.getValueModel(violation.getColumn()).getDomain().isFreeText()) {
        // Relatives share an email, but no code such as a national id.
        violation.rejectSide(side);
      } else if (side != null) {
        Group group = violation.getGroup();
        // Each further dependent is another chance for strangers to agree, as in a first name.
        double minInformation =
            RelatedEntities.MIN_SHARED_INFORMATION
                + StrictMath.log(rules.getDependents(group.getDeterminant()).length);
        tests.add(
            RelatedEntities.createTest(
                rules,
                errors,
                group.getDeterminant(),
                group.getKey().values().getFirst(),
                violation.getColumn(),
                column ->
                    column == violation.getColumn()
                        ? side.value()
                        : group.getPluralityValue(column),
                minInformation,
                () -> violation.rejectSide(side)));
      }
    }
    return tests;
  }

  private void rejectDamagedCopies(List<Violation> violations, Violation violation) {
    List<Violation.Side> sides = violation.getSides();
    for (int index = sides.size() - 1; index >= 0; index--) {
      Violation.Side side = sides.get(index);
      Violation.Side original =
          Iterables.find(
              sides,
              other ->
                  !other.equals(side)
                      && isSelected(violation.getColumn(), side, other)
                      && isDamagedCopy(violations, violation, side, other),
              null);
      if (original != null) {
        violation.rejectCopy(side, original);
      }
    }
  }

  /** Returns a single row's value that another entity has, if the column's values are exclusive. */
  private Violation.@Nullable Side findForeignSide(
      List<Violation> violations, Violation violation) {
    for (int rank = 0; rank < 2; rank++) {
      if (!isSelectedSingleRow(violation, rank)) {
        continue;
      }
      Violation.Side side = violation.getSides().get(rank);
      Violation.Side other = violation.getSides().get(1 - rank);
      // Two entities that exchange their values both have a value that another one holds.
      boolean replacesOwnValue =
          other.value() == null
              ? other.support().states().acceptedCount() > 0
              : isData(violation.getColumn(), other)
                  && other.support().sharingEvidence() < 0
                  && !ValueSimilarity.isOtherForm(side.getValue(), other.getValue());
      if (isOtherEntitysValue(side.support())
          && replacesOwnValue
          && !Iterables.any(violations, leading -> hasFurtherChange(violation, side, leading))) {
        return side;
      }
    }
    return null;
  }

  static boolean isOtherEntitysValue(Support support) {
    return support.sharingEvidence() >= MIN_EXCLUSIVE_EVIDENCE;
  }

  /** Whether the value has been tested, in a column whose values are not exclusive. */
  static boolean isOftenShared(Support support) {
    return support.sharingEvidence() != 0
        && Math.abs(support.sharingEvidence()) < MIN_EXCLUSIVE_EVIDENCE;
  }

  boolean hasDirective() {
    return rules.hasTrustWeights()
        || IntStream.range(0, rules.getColumnCount()).anyMatch(rules::prefersLatest);
  }

  /**
   * Whether a directive favors the real value of {@code side} at least as much as {@code other}.
   */
  private boolean isSelected(int column, Violation.Side side, Violation.Side other) {
    Support support = side.support();
    boolean isPreferred =
        (support.time() == Recency.NONE || !rules.prefersNewest(column))
            ? support.getTrust() > other.support().getTrust()
            : rules.prefersLatest(column) && support.time() >= other.support().time();
    return isPreferred
        && support.editCount() == 0
        && Recency.toEditTime(support.time()) == 0
        && support.states().acceptedCount() == 0
        && !support.isDegraded()
        && !other.support().isDegraded()
        && !other.support().isPinned()
        && NullMarkers.isRealValue(rules.getTable(), column, side.value());
  }

  private boolean isData(int column, Violation.Side side) {
    return NullMarkers.isRealValue(rules.getTable(), column, side.value())
        && !NullMarkers.isMissingValue(rules.getTable(), column, side.value());
  }

  private boolean isDamagedCopy(
      List<Violation> violations, Violation violation, Violation.Side side, Violation.Side other) {
    int column = violation.getColumn();
    if (!isData(column, other)) {
      return false;
    }
    boolean isKey = rules.getDeterminantsWithInput(column).length > 0;
    Value value = side.getValue();
    Value original = other.getValue();
    // Prices and dates change by one digit, and are rounded on purpose.
    if (rules.prefersLatest(column)
        && !isKey
        && SequenceValue.tryParse(value).isPresent()
        && SequenceValue.tryParse(original).isPresent()) {
      return false;
    }
    Group group = violation.getGroup();
    int spellingOrder = group.compareSpellings(rules, original, value);
    if (spellingOrder < 0 || ValueSimilarity.restoresSpelling(value, original)) {
      return false;
    }
    if (isOtherFormat(column, value, original)) {
      return side.support().rowCount() <= other.support().rowCount()
          || other.support().states().acceptedCount() > 0;
    }
    // Rows that repeat a value show that it is no typo.
    return side.support().rowCount() == 1
        && (ValueSimilarity.isMistyped(value, original)
            || (isKey
                && errors.getValueModel(column).getDomain().isFixedWidthCode(original)
                && ValueSimilarity.isOneKeystrokeApart(value, original)))
        && !errors.getValueModel(column).isEstablished(value)
        && (spellingOrder > 0
            || (!ValueSimilarity.differInShortInitial(value, original)
                && isRefuted(column, side, other)))
        && !Iterables.any(violations, leading -> explainsCode(violation, side, leading));
  }

  /**
   * A prefix is no such copy, because an address can lose its unit and a name its second part.
   * Neither is a category or a short code with other punctuation, such as the grade A- beside A+.
   */
  private boolean isOtherFormat(int column, Value value, Value original) {
    return errors.getLossyCopies().isCopyOfOlderValue(column, value, original)
        && !ValueSimilarity.isPrefix(value, original)
        && (value.toString().equalsIgnoreCase(original.toString())
            || (original.getLength() > MAX_SHORT_CODE_LENGTH
                && !errors.getValueModel(column).isEstablished(value)));
  }

  /**
   * Whether the table shows that the value of {@code side} is the typo of a similar one. The rows
   * and the history of that one show nothing, because a change or a correction has them too.
   */
  private boolean isRefuted(int column, Violation.Side side, Violation.Side other) {
    ValueModel values = errors.getValueModel(column);
    Value value = side.getValue();
    Value original = other.getValue();
    if (values.hasUnknownFormat(value) != values.hasUnknownFormat(original)) {
      return values.hasUnknownFormat(value);
    }
    boolean isText = values.getDomain().isFreeText();
    if ((isText || values.isEstablished(original))
        && values.isMisspelling(value, original, other.support().rowCount())) {
      return true;
    }
    return !isText
        && ((SequenceValue.tryParse(value).isEmpty()
                && SequenceValue.tryParse(original).isPresent())
            || (rules.getDeterminantsWithInput(column).length > 0
                && other.support().sharingEvidence() > 0
                && side.support().sharingEvidence() < 0));
  }

  /** Neighboring addresses have similar zips, but no change explains a similar name or phone. */
  private boolean explainsCode(Violation violation, Violation.Side side, Violation leading) {
    int column = violation.getColumn();
    ValueModel values = errors.getValueModel(column);
    ValueModel keys =
        errors.getValueModel(rules.getKeyColumns(violation.getGroup().getDeterminant())[0]);
    return !values.getDomain().isFreeText()
        && !values.hasUnknownFormat(side.getValue())
        && hasFurtherChange(violation, side, leading)
        && (RecordChanges.sharesNarrowerDeterminant(rules, column, leading.getColumn())
            || (!SharedValues.mayBeExclusive(values, keys)
                && (rules.hasPath(column, leading.getColumn())
                    || Arrays.equals(
                        rules.getDeterminantsOf(column),
                        rules.getDeterminantsOf(leading.getColumn())))));
  }

  /** Whether the row of {@code side} also has a selected, unrelated value in {@code leading}. */
  private boolean hasFurtherChange(Violation violation, Violation.Side side, Violation leading) {
    List<Violation.Side> sides = leading.getSides();
    if (leading == violation || sides.size() < 2) {
      return false;
    }
    Violation.Side change = sides.get(0);
    Violation.Side replaced = sides.get(1);
    return (change.support().minRowHash() == side.support().minRowHash()
            || change.support().rowCount() > 1)
        && change.support().time() == side.support().time()
        && isSelected(leading.getColumn(), change, replaced)
        && isData(leading.getColumn(), replaced)
        && RecordChanges.areUnrelated(change.getValue(), replaced.getValue());
  }
}
