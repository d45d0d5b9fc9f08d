package dev.fdrepair.distribution.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.rpc.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class FingerprintCollisionProcessTest {
  private static final long RAPIDHASH_CONSTANT_1 = 0x8bb84b93962eacc9L;
  private static final long RAPIDHASH_CONSTANT_2 = 0x4b33a62ed433d4a3L;
  private static final long ASCII_MASK = 0x7f7f7f7f7f7f7f7fL;
  private static final int CELL_LENGTH = 32;
  private static final int CITY_COLUMN = 2;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @Test
  void valuesThatCollideUnderTheSeedOfTheSchemaHideNoViolation() throws IOException {
    CLUSTER.createTable(
        "contacts",
        IntStream.range(0, 30_000)
            .mapToObj(id -> "%d,z%d,c%2$d\n".formatted(id, id / 2))
            .collect(joining("", "id,zip,city\n", "")),
        "zip -> city");
    try (var client = FdRepairClient.connect(CLUSTER.resolvePath("cluster"), Role.WRITER)) {
      long seed =
          client.getAdminClient().findTable("contacts").orElseThrow().getSchema().getRowHashSeed();
      List<byte[]> cells = createCollidingCells(seed);
      var hasher = new CellHasher(seed, CITY_COLUMN);
      assertThat(hasher.hashCell(cells.getFirst(), 0, CELL_LENGTH))
          .isEqualTo(hasher.hashCell(cells.getLast(), 0, CELL_LENGTH));
      Table table = client.openTable("contacts");
      table.put(Key.of("0"), Map.of("city", new String(cells.getFirst(), US_ASCII)));
      table.put(Key.of("1"), Map.of("city", new String(cells.getLast(), US_ASCII)));
    }

    assertThat(CLUSTER.runJson("repair contacts").get("rewrites").asInt()).isEqualTo(1);
  }

  /** Swaps the factors of rapidhash's last product, after a prefix that keeps both in ASCII. */
  private static List<byte[]> createCollidingCells(long tableSeed) {
    long seed = Hashes.mixBits(Hashes.combineHashes(tableSeed, CITY_COLUMN));
    seed ^= foldProduct(seed ^ RAPIDHASH_CONSTANT_2, RAPIDHASH_CONSTANT_1);
    for (long attempt = 0; ; attempt++) {
      long prefix = Hashes.mixBits(attempt) & ASCII_MASK;
      long word =
          foldProduct(prefix ^ RAPIDHASH_CONSTANT_2, seed) ^ RAPIDHASH_CONSTANT_1 ^ CELL_LENGTH;
      if ((word & ASCII_MASK) == word) {
        return List.of(createCell(prefix, 0), createCell(prefix, word));
      }
    }
  }

  private static long foldProduct(long left, long right) {
    return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
  }

  private static byte[] createCell(long prefix, long word) {
    return ByteBuffer.allocate(CELL_LENGTH)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(prefix)
        .putLong(0)
        .putLong(word)
        .putLong(word)
        .array();
  }
}
