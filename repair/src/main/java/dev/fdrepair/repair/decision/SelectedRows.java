package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.Sources;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a count has selected on this worker, as one number per row and group. Only one
 * batch of them exists as objects at a time. The pass task owns it.
 */
final class SelectedRows implements AutoCloseable {
  private final EngineContext context;
  private final List<GroupRows> groups;

  /** Each entry is a row above the index of one of its groups. Ascending. */
  private final SpillableLongList entries;

  private final BatchPlan plan;
  private final SlabPool pool;
  private final MemoryAccount memory;
  private int loadedBatch = -1;
  private @Nullable ViolationSet loadedViolations;

  private SelectedRows(
      EngineContext context,
      List<GroupRows> groups,
      SpillableLongList entries,
      BatchPlan plan,
      SlabPool pool) {
    this.context = context;
    this.groups = groups;
    this.entries = entries;
    this.plan = plan;
    this.pool = pool;
    memory = context.memory().openChild();
  }

  /** Takes distinct {@code groups}, ordered by determinant. */
  static SelectedRows indexRows(EngineContext context, List<GroupRows> groups) {
    SlabPool pool = context.slabs().openChild();
    var entries = new SpillableLongList(pool);
    for (int group = 0; group < groups.size(); group++) {
      for (int row : groups.get(group).rows()) {
        entries.addInts(row, group);
      }
    }
    entries.sort();
    BatchPlan plan =
        BatchPlan.planBatches(
            context,
            entries.getSize(),
            entries::getHighInt,
            entry -> groups.get(entries.getLowInt(entry)),
            entry -> countViolations(context.rules(), groups.get(entries.getLowInt(entry))));
    return new SelectedRows(context, groups, entries, plan, pool);
  }

  int getBatchCount() {
    return plan.getBatchCount();
  }

  /**
   * Returns the rows and violations of {@code batch}, and releases those of any other batch. Each
   * load of a batch has the same violations in the same order.
   */
  ViolationSet loadBatch(int batch, Sources sources) {
    if (loadedViolations == null || loadedBatch != batch) {
      loadedViolations = null;
      memory.resizeTo(plan.getByteCount(batch));
      loadedViolations = readEntries(plan.getStart(batch), plan.getStart(batch + 1), sources);
      loadedBatch = batch;
    }
    return loadedViolations;
  }

  /** Releases the loaded batch before an aggregation, unless it is the only one. */
  void releaseBatch() {
    if (getBatchCount() > 1) {
      loadedViolations = null;
      memory.resizeTo(0);
    }
  }

  @Override
  public void close() {
    loadedViolations = null;
    memory.close();
    pool.releaseAll();
  }

  private ViolationSet readEntries(int start, int end, Sources sources) {
    var rowStarts = new IntArrayList();
    var groupSet = new BitSet();
    for (int entry = start; entry < end; entry++) {
      groupSet.set(entries.getLowInt(entry));
      if (entry == start || entries.getHighInt(entry) != entries.getHighInt(entry - 1)) {
        rowStarts.add(entry);
      }
    }
    rowStarts.add(end);
    int[] groupIndexes = groupSet.stream().toArray();
    List<GroupViolations> batchGroups =
        context.mapInParallel(
            groupIndexes.length, index -> createViolations(groups.get(groupIndexes[index])));
    List<ViolatingRow> rows =
        context.mapInParallel(
            rowStarts.size() - 1,
            index -> {
              var row =
                  new ViolatingRow(
                      context.rules(),
                      context.rewrites(),
                      entries.getHighInt(rowStarts.getInt(index)));
              for (int entry = rowStarts.getInt(index);
                  entry < rowStarts.getInt(index + 1);
                  entry++) {
                GroupViolations group =
                    batchGroups.get(Arrays.binarySearch(groupIndexes, entries.getLowInt(entry)));
                row.addGroup(group.group());
                group.violations().forEach(row::addViolation);
              }
              row.setSourceMask(sources.findMask(row));
              return row;
            });
    return ViolationSet.numberViolations(
        Lists.transform(batchGroups, GroupViolations::violations), rows);
  }

  /** Omits the violations that only a reference table causes. */
  private static int countViolations(RuleIndex rules, GroupRows group) {
    int determinant = group.determinant().index();
    int count = 0;
    for (int column : rules.getDependents(determinant)) {
      count += rules.requiresDecision(determinant, column, group.summary()) ? 1 : 0;
    }
    return count;
  }

  private record GroupViolations(Group group, List<Violation> violations) {}

  private GroupViolations createViolations(GroupRows groupRows) {
    RuleIndex rules = context.rules();
    int determinant = groupRows.determinant().index();
    var group = new Group(determinant, groupRows.key(), groupRows.summary());
    // The rows that only contradict a reference table do not know that worker.
    if (Iterables.all(
        groupRows.determinant().rules(),
        rule ->
            rule.referenceTable() == null
                && context
                        .getTable()
                        .getRuleSet()
                        .findReferenceValue(rule, groupRows.key().values())
                    == null)) {
      group.setMajorityWorker(groupRows.majorityWorker());
    }
    List<Violation> violations = new ArrayList<>(1);
    for (int column : rules.getDependents(determinant)) {
      Value reference = rules.findReferenceValue(group, column);
      if (rules.requiresDecision(determinant, column, group.getSummary())
          || (reference != null && group.countRows(column, reference) == 0)) {
        var violation = new Violation(rules, group, column);
        if (reference != null) {
          violation.prescribeValue(reference);
        }
        violations.add(violation);
      }
    }
    return new GroupViolations(group, violations);
  }
}
