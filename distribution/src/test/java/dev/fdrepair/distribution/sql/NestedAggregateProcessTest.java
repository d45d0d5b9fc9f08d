package dev.fdrepair.distribution.sql;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.rpc.Role;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NestedAggregateProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  @Test
  void correlatedSubqueryBesideAnAggregateOfAnotherSubquery() throws SQLException {
    try (SqlClient sql = CLUSTER.connect(0, Role.ADMIN)) {
      sql.execute("CREATE TABLE nested_claims (id text PRIMARY KEY, policy text, code text)");
      sql.execute("INSERT INTO nested_claims VALUES (1, 'p', 'a'), (2, 'p', 'b')");

      List<String> outcome =
          selectRowsOrState(
              sql,
              """
              SELECT (SELECT count(*) + (SELECT count(*) FROM nested_claims c WHERE c.code = a.code)
                      FROM nested_claims b WHERE b.policy = a.policy)
              FROM nested_claims a\
              """);

      expectFailure("XX000", () -> assertThat(outcome).containsExactly("3", "3"));
    }
  }

  private static List<String> selectRowsOrState(SqlClient sql, String query) {
    try {
      return sql.selectRows(query);
    } catch (SQLException failure) {
      return List.of(failure.getSQLState());
    }
  }
}
