import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import dev.fdrepair.rpc.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Creates a table, writes rows, repairs them and scans the result.
 *
 * <pre>java -cp 'lib/*' examples/ClientExample.java CLUSTER_DIRECTORY</pre>
 */
public final class ClientExample {
  public static void main(String[] arguments) {
    try (FdRepairClient client = FdRepairClient.connect(Path.of(arguments[0]), Role.ADMIN)) {
      Schema schema = Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of());
      client.getAdminClient().createTable("offices", schema);
      client.getAdminClient().setRules("offices", "zip -> city");

      Table offices = client.openTable("offices");
      offices.put(Key.of("1"), Map.of("zip", "02134", "city", "Boston"));
      offices.put(Key.of("2"), Map.of("zip", "02134", "city", "Boston"));
      offices.put(Key.of("3"), Map.of("zip", "02134", "city", "Bostn"));

      Pass pass = client.getPassClient().repairTable("offices", PassOptions.getDefaultInstance());
      System.out.println(pass.getState() + ", rewrites: " + pass.getStatistics().getRewrites());

      try (RowCursor rows = offices.scan(Scan.ALL)) {
        for (Row row : rows) {
          System.out.println(row.getText("id") + " " + row.getText("city"));
        }
      }
    }
  }
}
