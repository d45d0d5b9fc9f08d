package dev.fdrepair.client.table;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.table.proto.CutState;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Views of several tables that together have all or nothing of each transaction, and every write
 * that was acknowledged before they were opened. Thread-safe.
 */
public final class CommonCut implements AutoCloseable {
  private final List<TableView> views;

  /**
   * One table of a cut.
   *
   * @param version a pinned version, which must stay open
   * @param isRepeatable whether all reads of the table must also agree on the writes of one shard.
   *     They then fail with ABORTED if a shard that has been written since changes its leader
   */
  public record Member(TableView version, boolean isRepeatable) {}

  private CommonCut(List<TableView> views) {
    this.views = views;
  }

  /**
   * Returns nothing if the version of one of several {@code members} has ended, and a transaction
   * has followed it.
   */
  public static Optional<CommonCut> tryOpen(List<Member> members) {
    if (members.isEmpty()) {
      return Optional.of(new CommonCut(List.of()));
    }
    List<CutSearch.Target> targets = members.stream().map(CommonCut::createTarget).toList();
    List<List<CutState>> states = targets.getFirst().table().awaitPage(CutSearch.fetchCut(targets));
    var cut =
        new CommonCut(
            IntStream.range(0, members.size())
                .mapToObj(index ->
                    members.get(index).version().adoptCut(targets.get(index), states.get(index)))
                .toList());
    if (members.size() > 1
        && Iterables.any(Iterables.concat(states), CutState::getMissesTransaction)) {
      cut.close();
      return Optional.empty();
    }
    return Optional.of(cut);
  }

  /** Returns one view for each member. */
  public List<TableView> getViews() {
    return views;
  }

  @Override
  public void close() {
    views.forEach(TableView::close);
  }

  private static CutSearch.Target createTarget(Member member) {
    TableView version = member.version();
    version.checkIsPinnedVersion();
    TableContext table = version.getContext();
    return CutSearch.Target.create(
        table,
        version.getSelector(),
        version.listShards(Filter.ALL),
        member.isRepeatable() ? CutKind.REPEATABLE : CutKind.SINGLE_READ);
  }
}
