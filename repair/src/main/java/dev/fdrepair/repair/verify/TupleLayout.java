package dev.fdrepair.repair.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The cells of a scope's tuples.
 *
 * @param columns the key columns, then the dependents, then the other columns of derived scopes
 * @param codecs the codec of each of {@code columns}
 */
record TupleLayout(Scope scope, List<Integer> columns, List<CellCodec> codecs) {
  static TupleLayout create(
      Scope scope, List<Scope> derivedScopes, IntFunction<CellCodec> codecOfColumn) {
    List<Integer> columns = new ArrayList<>(scope.getKeyColumns());
    columns.addAll(scope.getDependents());
    columns.addAll(
        derivedScopes.stream()
            .flatMap(Scope::streamColumns)
            .distinct()
            .filter(column -> !columns.contains(column))
            .toList());
    return new TupleLayout(scope, columns, columns.stream().map(codecOfColumn::apply).toList());
  }
}
