package dev.fdrepair.testkit.history;

import com.google.common.net.HostAndPort;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Opens pgjdbc connections to a cluster's nodes, with the driver's default settings. */
public final class JdbcConnections {
  private JdbcConnections() {}

  public static String getUrl(ClusterDirectory cluster, int nodeId) {
    NodeAddress address = cluster.readConfig().getNode(nodeId).address();
    return "jdbc:postgresql://%s/fdrepair"
        .formatted(HostAndPort.fromParts(address.host(), address.getSqlPort()));
  }

  public static Connection connect(ClusterDirectory cluster, String url, Role role)
      throws SQLException {
    return DriverManager.getConnection(url, role.getUserName(), cluster.readPassword(role));
  }
}
