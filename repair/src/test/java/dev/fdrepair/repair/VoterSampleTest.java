package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellOrigin;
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
}
