package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellOrigin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a large group, only a sample of the rows with the plurality value votes. */
class VoterSampleTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void trustedRowOutweighsALargeGroupWhateverItsPrimaryKey(int trustedRow) {
    var table =
        new VersionedTable("zip city feed", "zip -> city", "trust feed = 'master' weight 100000")
            .addRows(1000, row -> "01907 Salem " + (row == trustedRow ? "master" : "web"));
    table.runPass();
    table.writeCells(CellOrigin.LOAD, trustedRow, "city=Boston");

    table.runPass();

    assertThat(table.getRows()).allMatch(row -> row.startsWith("01907 Boston"));
  }

  /** A sample of expected size 2 would be empty in about one of eight of these groups. */
  @Test
  void everyMajorityThatIsReadHasAVoter() {
    var table =
        new VersionedTable("zip city", "zip -> city")
            .addRows(
                1000, row -> (10_000 + row / 5) + (row % 5 == 0 ? " Salem" : " Boston") + row / 5);
    table.runPass();

    assertThat(table.getRows()).allMatch(row -> row.contains("Boston"));
  }
}
