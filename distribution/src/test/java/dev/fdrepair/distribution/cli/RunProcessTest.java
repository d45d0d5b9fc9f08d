package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RunProcessTest {
  private static final Path DATASETS = Path.of("../../shared/datasets");

  @TempDir Path directory;

  @Test
  void usesAReferenceFileAndReportsATie() throws IOException {
    Files.writeString(
        directory.resolve("in.csv"),
        "phone,street,zip,city\n555-0101,12 Elm St,,\n555-0101,840 Harbor Blvd,,\n,,1,Salm\n");
    Files.writeString(directory.resolve("zips.csv"), "zip,city\n1,Salem\n");
    Files.writeString(directory.resolve("rules.fd"), "phone -> street\nzip -> city from zips");

    JsonNode pass =
        runRepair(
            "--input DIR/in.csv --rules DIR/rules.fd --reference zips=DIR/zips.csv --output DIR/out.csv --nodes 1");

    assertThat(pass.get("ties").asInt()).isEqualTo(1);
    assertThat(directory.resolve("out.csv")).content().contains(",1,Salem");
  }

  @Test
  void keepsRowOrderAndLogsRowNumbersWithoutAKey() throws IOException {
    JsonNode pass =
        runRepair(
            "--input ../examples/contacts.csv --rules ../examples/contacts.fd --output DIR/out.csv --log DIR/log.csv");

    assertThat(pass.get("state").asText()).isEqualTo("committed");
    assertThat(pass.get("rewrites").asInt()).isEqualTo(3);
    assertThat(directory.resolve("out.csv"))
        .hasContent(
            Files.readString(Path.of("../examples/contacts.csv"))
                .replace("Elm Street", "Elm St")
                .replace("Bostn", "Boston")
                .replace(",,", ",Austin,"));
    assertThat(
            Files.readString(directory.resolve("log.csv"))
                .replaceAll("[0-9a-f]{16}", "ID")
                .replaceAll("0\\.[5-9]\\d*", "PROBABLE"))
        .isEqualTo(
            """
            row,column,old_value,new_value,class_id,rule,reason,superseded,decision_id,confidence
            3,street,12 Elm Street,12 Elm St,ID,phone -> street,vote,false,ID,PROBABLE
            4,city,Bostn,Boston,ID,zip -> city,vote,false,ID,PROBABLE
            6,city,,Austin,ID,zip -> city,vote,false,ID,PROBABLE
            """);
  }

  @Test
  void comparesAReferenceWithParquetNumbersByValue() throws IOException, SQLException {
    Files.writeString(directory.resolve("rules.fd"), "product -> price from products");
    Files.writeString(directory.resolve("products.csv"), "product,price\n10,5.00\n11.0,1.50\n");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (FROM (VALUES (10, 5::DOUBLE), (11, 2)) t(product, price)) TO '%s/in.parquet'"
              .formatted(directory));
    }

    runRepair(
        "--input DIR/in.parquet --rules DIR/rules.fd --reference products=DIR/products.csv"
            + " --output DIR/out.csv --nodes 1");

    assertThat(directory.resolve("out.csv")).hasContent("product,price\n10,5.0\n11,1.5\n");
  }

  @Test
  void keepsTheNamesAndTypesOfParquetFiles() throws IOException, SQLException {
    Files.createDirectory(directory.resolve("in"));
    Files.writeString(directory.resolve("rules.fd"), "plan -> premium, since");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(
          """
          COPY (SELECT 7 AS plan, 12.50 AS premium, DATE '2026-01-31' AS since FROM range(3)) TO 'DIR/in/a.parquet';
          COPY (SELECT NULL::DATE AS since, 12.51 AS premium, 7 AS plan) TO 'DIR/in/b.parquet'
          """
              .replace("DIR", directory.toString()));

      runRepair("--input DIR/in --rules DIR/rules.fd --output DIR/out --nodes 1");

      try (ResultSet rows =
          statement.executeQuery(
              "SELECT typeof(t), t::VARCHAR FROM '" + directory + "/out/b.parquet' t")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getString(1).replace("\"", ""))
            .isEqualTo("STRUCT(since DATE, premium DECIMAL(4,2), plan INTEGER)");
        assertThat(rows.getString(2))
            .isEqualTo("{'since': 2026-01-31, 'premium': 12.50, 'plan': 7}");
      }
    }
  }

  @Test
  void keepsHivePartitionsAndTheCsvDialect() throws IOException {
    Path first = Files.createDirectories(directory.resolve("in/year=2025")).resolve("a.csv");
    Path second = Files.createDirectories(directory.resolve("in/year=2026")).resolve("a.csv");
    Files.writeString(first, ",zip,city\n0,1,Salem\n1,1,Salem\n");
    Files.writeString(second, "sep=;\n;zip;city\nNA;1;Salm\n");
    String arguments = "--input DIR/in --rules DIR/rules.fd --nodes 1 --null-value NA --output ";

    Files.writeString(directory.resolve("rules.fd"), "zip -> city");
    runRepair(arguments + "DIR/out");
    Files.writeString(directory.resolve("rules.fd"), "zip -> year");
    CommandResult refused = CommandResult.runCommand(directory, "run " + arguments + "DIR/moved");

    assertThat(directory.resolve("out/year=2025/a.csv")).hasSameBinaryContentAs(first);
    assertThat(directory.resolve("out/year=2026/a.csv")).hasContent("sep=;\n;zip;city\nNA;1;Salem");
    assertThat(refused.assertExitCode(2).stderr()).contains("partition column \"year\"");
    assertThat(directory.resolve("moved")).doesNotExist();
  }

  @Test
  void repairsHospitalIdenticallyOnThreeAndSevenNodes() throws IOException {
    Path dataset = DATASETS.resolve("hospital");
    List<String> repaired = repairDataset(dataset, 3);
    List<String> dirty = readCells(dataset.resolve("dirty.csv"));
    List<String> clean = readCells(dataset.resolve("clean.csv"));

    long correctedCount =
        findDifferences(dirty, repaired)
            .filter(cell -> repaired.get(cell).equals(clean.get(cell)))
            .count();
    assertThat(
            2.0
                * correctedCount
                / (findDifferences(dirty, repaired).count()
                    + findDifferences(dirty, clean).count()))
        .as("F1")
        .isGreaterThanOrEqualTo(0.92);
    assertThat(repairDataset(dataset, 7)).isEqualTo(repaired);
    assertThat(directory.resolve("log-7.csv"))
        .hasSameBinaryContentAs(directory.resolve("log-3.csv"));
  }

  @Test
  void repairsTaxWithoutMergingItsStates() throws IOException {
    Path dataset = DATASETS.resolve("tax");
    List<String> repaired = repairDataset(dataset, 3);
    List<String> clean = readCells(dataset.resolve("clean.csv"));

    assertThat(findDifferences(repaired, clean).count())
        .isLessThan(findDifferences(readCells(dataset.resolve("dirty.csv")), clean).count());
  }

  private List<String> repairDataset(Path dataset, int nodeCount) throws IOException {
    assumeTrue(Files.exists(dataset), dataset + " is absent");
    runRepair(
        "--input %1$s/dirty.csv --rules %1$s/rules.fd --key id --nodes %2$d --output DIR/out.csv --log DIR/log-%2$d.csv"
            .formatted(dataset, nodeCount));
    return readCells(directory.resolve("out.csv"));
  }

  @CanIgnoreReturnValue
  private JsonNode runRepair(String arguments) {
    return CommandResult.runCommand(directory, "run --json " + arguments)
        .assertExitCode(0)
        .parseJson();
  }

  private static IntStream findDifferences(List<String> cells, List<String> otherCells) {
    assertThat(cells.size()).isEqualTo(otherCells.size());
    return IntStream.range(0, cells.size())
        .filter(cell -> !cells.get(cell).equals(otherCells.get(cell)));
  }

  private static List<String> readCells(Path file) throws IOException {
    try (var reader = CsvReader.builder().ofCsvRecord(file)) {
      return reader.stream().flatMap(row -> row.getFields().stream()).toList();
    }
  }
}
