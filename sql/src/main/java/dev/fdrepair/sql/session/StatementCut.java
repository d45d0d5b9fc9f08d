package dev.fdrepair.sql.session;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.fdrepair.client.table.CommonCut;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The one state of all tables that a statement with several reads sees. It lasts until each of its
 * users has released it.
 */
final class StatementCut {
  /** Another attempt needs a pass or a load to commit within the previous one. */
  private static final int MAX_ATTEMPTS = 5;

  private final List<TableView> versions;
  private final CommonCut cut;
  private int userCount = 1;

  /** A relation whose rows come from a table. */
  interface Reader {
    /** Returns nothing if the relation has a cut of its own. */
    Optional<OpenTable> findCutTable();
  }

  private StatementCut(List<TableView> versions, CommonCut cut) {
    this.versions = versions;
    this.cut = cut;
  }

  /** Returns a cut with one user. {@code reads} are those of {@link Planner#listReads}. */
  static StatementCut open(Transaction transaction, List<Relation> reads) {
    ListMultimap<Long, OpenTable> readsByTableId =
        Multimaps.index(
            reads.stream()
                .flatMap(read ->
                    read instanceof Reader reader ? reader.findCutTable().stream() : Stream.empty())
                .toList(),
            OpenTable::getId);
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Optional<StatementCut> cut = tryOpen(transaction, Multimaps.asMap(readsByTableId).values());
      if (cut.isPresent()) {
        return cut.get();
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "the statement's tables have no common state: a transaction has followed the pinned version of one of them");
  }

  private static Optional<StatementCut> tryOpen(
      Transaction transaction, Collection<List<OpenTable>> readsOfTables) {
    List<TableView> versions = new ArrayList<>();
    List<CommonCut.Member> members = new ArrayList<>();
    Optional<CommonCut> cut = Optional.empty();
    try {
      for (List<OpenTable> reads : readsOfTables) {
        versions.add(transaction.openView(reads.getFirst()));
        members.add(new CommonCut.Member(versions.getLast(), reads.size() > 1));
      }
      cut = CommonCut.tryOpen(members);
      return cut.map(opened -> new StatementCut(versions, opened));
    } finally {
      if (cut.isEmpty()) {
        versions.forEach(TableView::close);
      }
    }
  }

  /** Returns nothing if the statement does not read {@code table}. */
  Optional<TableView> findView(OpenTable table) {
    return cut.getViews().stream()
        .filter(view -> view.getSelector().getTableId() == table.getId())
        .findFirst()
        .map(view -> table.table().openView(view.getSelector()));
  }

  TableView getView(OpenTable table) {
    return findView(table).orElseThrow(() -> SqlException.ofReplacedTable(table.getName()));
  }

  void addUser() {
    userCount++;
  }

  void removeUser() {
    if (--userCount == 0) {
      cut.close();
      versions.forEach(TableView::close);
    }
  }
}
