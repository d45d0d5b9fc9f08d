package dev.fdrepair.testkit.read;

import dev.fdrepair.client.table.Key;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The table of a {@link ReadHistory}. Every write gives all rows of one <em>team</em> a new token,
 * so the rule holds at each instant.
 */
final class TeamTable {
  static final String OWNER = "owner";
  static final String ITEM = "item";
  static final String TEAM = "team";
  static final String TOKEN = "token";
  static final List<String> COLUMNS = List.of(OWNER, ITEM, TEAM, TOKEN);
  static final String RULES = "team -> token\n";
  static final String INITIAL_TOKEN = "0";

  /**
   * Each has {@link #MEMBER_COUNT} fixed rows, and one of two further rows, which a write can
   * exchange. A local team is in one shard.
   */
  static final List<String> FIXED_TEAMS = List.of("local-0", "local-1", "spread-0", "spread-1");

  static final int MEMBER_COUNT = 4;

  /** Each load writes all of its rows, and adds one. */
  static final String LOADED_TEAM = "loaded";

  /** Its one row has a number as its token, which statements with RETURNING increment. */
  static final String COUNTER_TEAM = "counter";

  private TeamTable() {}

  static String getOwner(String team, int item) {
    return team.startsWith("local") ? team : team + "-" + item;
  }

  static Key createKey(String team, int item) {
    return Key.of(getOwner(team, item), Integer.toString(item));
  }

  /** Returns the first {@code rowCount} rows of {@code team}. */
  static List<List<String>> createRows(String team, int rowCount, String token) {
    return IntStream.range(0, rowCount)
        .mapToObj(item -> List.of(getOwner(team, item), Integer.toString(item), team, token))
        .toList();
  }
}
