package dev.fdrepair.storage.review;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.KeyCandidates;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.log.RestoredRowCheck;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the patch that gives the dependent cells of one group one value. It blocks on files. */
public record ResolutionWriter(
    TableFiles files, Rule rule, List<Value> key, Value value, long decisionId) {
  private static final String PHRASE = "chosen by a reviewer";

  /** The patch also removes the cells' exceptions, which would exempt them from the resolution. */
  public UndoPatch writePatch(TableSnapshot snapshot) {
    var sizeCheck = new RestoredRowCheck(files);
    long rewriteCount = 0;
    try (var writer = new PatchWriter(files)) {
      for (RowBatch batch : snapshot.getBatches()) {
        BitSet rows = KeyCandidates.findRows(batch, rule.determinant(), List.of(key));
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
          if (!isInGroup(batch, row)) {
            continue;
          }
          Value oldValue = batch.getValue(row, rule.dependent());
          List<Value> primaryKey = readPrimaryKey(batch, row);
          if (!value.equals(oldValue)) {
            sizeCheck.recordRestoration(
                requireNonNull(snapshot.findRowWithHistory(primaryKey)),
                createEntry(primaryKey, value, oldValue));
            writer.addRewrite(createEntry(primaryKey, oldValue, value));
            rewriteCount++;
          } else if (batch.getHistory(row).getCell(rule.dependent()).exception() != null) {
            writer.addRewrite(createEntry(primaryKey, value, value));
          }
        }
      }
      sizeCheck.finishRow();
      return new UndoPatch(writer.finish(), rewriteCount, 0);
    }
  }

  private boolean isInGroup(RowBatch batch, int row) {
    return key.equals(
            rule.determinant().stream()
                .<@Nullable Value>map(column -> batch.getValue(row, column))
                .toList())
        && rule.conditions().stream()
            .allMatch(condition -> condition.matchesCell(batch.getValue(row, condition.column())));
  }

  private List<Value> readPrimaryKey(RowBatch batch, int row) {
    return files.getSchema().keyColumns().stream()
        .map(column -> requireNonNull(batch.getValue(row, column)))
        .toList();
  }

  private CellRewrite createEntry(
      List<Value> primaryKey, @Nullable Value oldValue, @Nullable Value newValue) {
    return new CellRewrite(
        primaryKey,
        rule.dependent(),
        oldValue,
        newValue,
        decisionId,
        rule.index(),
        RewriteReason.RESOLVE,
        new Explanation(PHRASE, List.of(rule.index()), 1, List.of()));
  }
}
