package dev.fdrepair.repair.screen;

import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RuleSet.Preference;
import dev.fdrepair.core.rules.RuleSet.Trust;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.List;

/** The fields that a {@link Tally} needs beyond its row count. Only those are stored or sent. */
public final class TallyFormat {
  private final List<Trust> trusts;
  private final List<Integer> preferredColumns;
  private final long[] absentRecencies;

  private TallyFormat(List<Trust> trusts, List<Integer> preferredColumns) {
    this.trusts = List.copyOf(trusts);
    this.preferredColumns = List.copyOf(preferredColumns);
    absentRecencies = new long[preferredColumns.size()];
    Arrays.fill(absentRecencies, Recency.NONE);
  }

  /** Returns the format for votes on {@code valueColumns} under the preferences of the rules. */
  public static TallyFormat create(
      RuleSet ruleSet, List<Trust> trusts, List<Integer> valueColumns) {
    var preferredColumns = ruleSet.preferences().stream().map(Preference::column).distinct();
    return new TallyFormat(trusts, preferredColumns.filter(valueColumns::contains).toList());
  }

  public List<Trust> getTrusts() {
    return trusts;
  }

  /** Returns the columns that have a {@code prefer} directive. */
  public List<Integer> getPreferredColumns() {
    return preferredColumns;
  }

  /** Whether a weight can differ from its row count. */
  public boolean isWeighted() {
    return !trusts.isEmpty();
  }

  boolean hasSameFields(TallyFormat other) {
    return trusts.equals(other.trusts) && preferredColumns.equals(other.preferredColumns);
  }

  /** Returns a tally without recencies. */
  public Tally createTally(long rowCount, long weight) {
    return new Tally(rowCount, weight, absentRecencies);
  }

  public void writeTally(MessageWriter writer, Tally tally) {
    writer.writeSignedVarint(tally.rowCount());
    if (isWeighted()) {
      writer.writeSignedVarint(tally.weight());
    }
    for (long recency : tally.recencies()) {
      writer.writeVarint(recency - Recency.NONE);
    }
  }

  public Tally readTally(MessageReader reader) {
    long rowCount = reader.readSignedVarint();
    long weight = isWeighted() ? reader.readSignedVarint() : rowCount;
    long[] recencies = preferredColumns.isEmpty() ? absentRecencies : absentRecencies.clone();
    for (int i = 0; i < recencies.length; i++) {
      recencies[i] += reader.readVarint();
    }
    return new Tally(rowCount, weight, recencies);
  }
}
