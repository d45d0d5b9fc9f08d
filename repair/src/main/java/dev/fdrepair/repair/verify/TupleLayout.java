package dev.fdrepair.repair.verify;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The cells of a scope's tuples.
 *
 * @param columns the scope's key columns, and then others
 * @param codecs the codec of each of {@code columns}
 */
record TupleLayout(Scope scope, List<Integer> columns, List<CellCodec> codecs) {
  static TupleLayout create(
      Scope scope, List<Integer> otherColumns, Map<Integer, CellCodec> codecsByColumn) {
    List<Integer> columns =
        Stream.concat(scope.getKeyColumns().stream(), otherColumns.stream()).toList();
    return new TupleLayout(
        scope,
        columns,
        columns.stream()
            .map(column -> Objects.requireNonNull(codecsByColumn.get(column)))
            .toList());
  }

  TupleLayout withoutDependents() {
    int keyCount = scope.getKeyColumns().size();
    return new TupleLayout(scope, columns.subList(0, keyCount), codecs.subList(0, keyCount));
  }

  /** Returns a mask of the dependents in which two records with equal keys differ. */
  int findDifferingDependents(GroupRecord left, GroupRecord right) {
    int keyCount = scope.getKeyColumns().size();
    int mask = 0;
    byte[] leftCells = copyDependents(left);
    byte[] rightCells = copyDependents(right);
    int leftStart = 0;
    int rightStart = 0;
    for (int i = 0; i < scope.rules().size(); i++) {
      int leftEnd = codecs.get(keyCount + i).skipCell(leftCells, leftStart);
      int rightEnd = codecs.get(keyCount + i).skipCell(rightCells, rightStart);
      if (!Bits.areEqual(leftCells, leftStart, leftEnd, rightCells, rightStart, rightEnd)) {
        mask |= 1 << i;
      }
      leftStart = leftEnd;
      rightStart = rightEnd;
    }
    return mask;
  }

  /** A message lacks the padding that {@link Bits} requires. */
  private static byte[] copyDependents(GroupRecord record) {
    return Arrays.copyOfRange(
        record.bytes,
        record.offset + record.keyLength,
        record.offset + record.tupleLength + Long.BYTES);
  }
}
