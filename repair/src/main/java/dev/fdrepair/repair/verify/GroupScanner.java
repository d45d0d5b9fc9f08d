package dev.fdrepair.repair.verify;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds a batch's groups under the rules that share a determinant and conditions. Immutable. */
final class GroupScanner {
  private static final int SAMPLE_ROW_COUNT = 64;

  /** Four length and count fields, and a margin for the error of the sample. */
  private static final int RECORD_OVERHEAD_BYTES = 8;

  private final RuleSet ruleSet;
  private final List<Rule> rules;
  private final List<Integer> keyColumns;
  private final List<Integer> dependents;

  private record Scope(List<Integer> determinant, List<Condition> conditions) {}

  private GroupScanner(RuleSet ruleSet, List<Rule> rules) {
    this.ruleSet = ruleSet;
    this.rules = rules;
    keyColumns = rules.getFirst().determinant();
    dependents = rules.stream().map(Rule::dependent).toList();
  }

  static List<GroupScanner> createScanners(RuleSet ruleSet) {
    Map<Scope, List<Rule>> rulesByScope = new LinkedHashMap<>();
    for (Rule rule : ruleSet.rules()) {
      rulesByScope
          .computeIfAbsent(new Scope(rule.determinant(), rule.conditions()), _ -> new ArrayList<>())
          .add(rule);
    }
    return rulesByScope.values().stream().map(rules -> new GroupScanner(ruleSet, rules)).toList();
  }

  List<Rule> getRules() {
    return rules;
  }

  /** Estimates the size of the batch's records from its dictionary sizes and a sample of rows. */
  long estimateBytes(RowBatch batch) {
    int rowCount = batch.getRowCount();
    long groupCount = 1;
    for (int column : keyColumns) {
      groupCount = Math.min(rowCount, groupCount * batch.getColumn(column).getDictionarySize());
    }
    return groupCount * estimateRecordBytes(batch);
  }

  private int estimateRecordBytes(RowBatch batch) {
    int rowCount = batch.getRowCount();
    int sampleCount = Math.min(rowCount, SAMPLE_ROW_COUNT);
    var sample = new MessageWriter();
    for (int column : Iterables.concat(keyColumns, dependents)) {
      ColumnVector vector = batch.getColumn(column);
      for (int i = 0; i < sampleCount; i++) {
        sample.writeValue(vector.getValue(i * (rowCount / sampleCount)));
      }
    }
    return sample.getSize() / Math.max(1, sampleCount) + RECORD_OVERHEAD_BYTES;
  }

  /** Groups the batch's rows. */
  RecordEncoder scanBatch(RowBatch batch) {
    var groups = new BatchGroups(batch, ruleSet, rules.getFirst());
    return new RecordEncoder(batch, groups, keyColumns, dependents, estimateRecordBytes(batch));
  }
}
