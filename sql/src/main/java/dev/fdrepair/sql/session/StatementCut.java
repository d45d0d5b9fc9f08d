package dev.fdrepair.sql.session;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.fdrepair.client.table.CommonCut;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The one state of all tables that a statement with several reads sees. It lasts until each of its
 * users has released it.
 */
final class StatementCut {
  /** Another attempt needs a pass or a load to commit within the previous one. */
  private static final int MAX_ATTEMPTS = 5;

  private final List<TableView> versions;
  private final CommonCut cut;
  private final Multiset<Long> readTableIds;
  private int userCount = 1;

  /** A relation whose rows come from a table. */
  interface Reader {
    OpenTable getTable();

    /** Whether the relation has a cut of its own, and needs no view of the statement's. */
    default boolean hasOwnCut() {
      return false;
    }

    /** Returns how often one scan of the relation reads each shard. */
    default int getShardReadCount() {
      return 1;
    }
  }

  private StatementCut(List<TableView> versions, CommonCut cut, Multiset<Long> readTableIds) {
    this.versions = versions;
    this.cut = cut;
    this.readTableIds = readTableIds;
  }

  /** Returns a cut with one user. {@code reads} are those of {@link Planner#listReads}. */
  static StatementCut open(Transaction transaction, List<Relation> reads) {
    Multiset<Long> readTableIds = HashMultiset.create();
    Map<Long, OpenTable> tablesById = new LinkedHashMap<>();
    for (Reader reader : Iterables.filter(reads, Reader.class)) {
      readTableIds.add(reader.getTable().getId(), reader.getShardReadCount());
      if (!reader.hasOwnCut()) {
        tablesById.putIfAbsent(reader.getTable().getId(), reader.getTable());
      }
    }
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Optional<StatementCut> cut = tryOpen(transaction, tablesById.values(), readTableIds);
      if (cut.isPresent()) {
        return cut.get();
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "the statement's tables have no common state: a transaction has followed the pinned version of one of them");
  }

  private static Optional<StatementCut> tryOpen(
      Transaction transaction, Collection<OpenTable> tables, Multiset<Long> readTableIds) {
    List<TableView> versions = new ArrayList<>();
    List<CommonCut.Member> members = new ArrayList<>();
    Optional<CommonCut> cut = Optional.empty();
    try {
      for (OpenTable table : tables) {
        versions.add(transaction.openView(table));
        members.add(
            new CommonCut.Member(versions.getLast(), readTableIds.count(table.getId()) > 1));
      }
      cut = CommonCut.tryOpen(members);
      return cut.map(opened -> new StatementCut(versions, opened, readTableIds));
    } finally {
      if (cut.isEmpty()) {
        versions.forEach(TableView::close);
      }
    }
  }

  /** Whether the statement can read a shard of {@code table} more than once. */
  boolean isReadRepeatedly(OpenTable table) {
    return readTableIds.count(table.getId()) > 1;
  }

  /** A subquery can run before its statement's reference to {@code table} has become a split. */
  boolean readsOnlySplits(OpenTable table) {
    return readTableIds.contains(table.getId()) && findView(table).isEmpty();
  }

  /** Returns nothing if the statement reads at most splits of {@code table}. */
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
