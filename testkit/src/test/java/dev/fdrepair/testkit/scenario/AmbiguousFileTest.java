package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.csv.CsvOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the loads of several files whose names or columns leave their meaning open. */
class AmbiguousFileTest {
  private static final String UNORDERED = "do not tell which is the later one";
  private static final LoadRequest REQUEST =
      LoadRequest.of(TABLE, List.of("id"), List.of()).withOnDuplicate(OnDuplicate.LAST);

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 1);
  @TempDir Path root;

  @Test
  void refusesAKeyOfFilesWhoseNamesHaveTwoOrders() throws IOException {
    for (String names :
        List.of(
            "b9e10 b10e1",
            "9x 10",
            "c c-1",
            "log_1767225600.9 log_1767225600.11",
            "2027-01-10-11 2027-01-10-1030",
            "c_31-01-2027 c_01-02-2027",
            "c_12.31.2026 c_01.01.2027",
            "c_jan c_feb",
            "30-Jan 01-Feb",
            "12-Jan 01-Feb",
            "01_Dec_2027 02_Jan_2027",
            "31Dec2026 01Jan2027")) {
      List<Path> files = writeVersions(names);

      assertThatThrownBy(() -> loadFiles(REQUEST, List.of(files.getFirst().getParent())))
          .as(names)
          .hasMessageContainingAll(UNORDERED, files.getFirst() + ":2", files.getLast() + ":2");
    }
  }

  @Test
  void loadsFilesWhoseNamesHaveOneOrder() throws IOException {
    for (String names :
        List.of(
            "b9p10 b10p1",
            "c-9 c-10",
            "lee mar",
            "01_Nov 02_Dec 03_Jan",
            "0-snapshot P01-Apr P09-Dec P10-Jan",
            "26-Dec 27-Jan",
            "0001_Dec 0002_Nov",
            "0001_31-01-2027 0002_01-01-2027",
            "2027-01-31_Dec 2027-02-01_Nov",
            "00000009 0000000A 00000010",
            "679af0c1 67a9f0c1",
            "2027-01-10_083015 2027-01-10_0900",
            "1767225600.123456 1767225600.5",
            "c_01-30-2027 c_01-31-2027 c_02-01-2027",
            "c-2026-12-30-2030 c-2026-12-31-1930",
            "2027-01-31_may 2027-02-01_april")) {
      List<Path> files = writeVersions(names);

      loadFiles(REQUEST, List.of(files.getFirst().getParent()));

      assertThat(readSource()).isEqualTo(files.getLast().toString());
    }
  }

  @Test
  void orderOfAmbiguousNamesMayFollowFromTheArgumentsOrASequence() throws IOException {
    List<Path> files = writeVersions("b9e10 b10e1");

    loadFiles(REQUEST.withIfNewerColumn("sequence"), List.of(files.getFirst().getParent()));
    assertThat(readSource()).isEqualTo(files.getLast().toString());

    List<Path> namedFiles = writeVersions("c9e10 c10e1");
    loadFiles(REQUEST, namedFiles);
    assertThat(readSource()).isEqualTo(namedFiles.getLast().toString());
  }

  @Test
  void refusesTheTextOrderInWhichAShellPassesCounters() throws IOException {
    List<Path> files = writeVersions("c-9 c-10");

    assertThatThrownBy(() -> loadFiles(REQUEST, files.reversed())).hasMessageContaining(UNORDERED);
  }

  @Test
  void refusesAShellsOrderInAnyLocaleAndBesideOtherArguments() throws IOException {
    for (String names : List.of("c-10 c-1 c-2", "snapshot c-1 c-10 c-2", "c-1 c-10 c-2 added")) {
      List<Path> files = writeVersions(names);

      assertThatThrownBy(() -> loadFiles(REQUEST, files)).as(names).hasMessageContaining(UNORDERED);
    }
  }

  @Test
  void keepsTheOrderOfArgumentsThatNoShellMakes() throws IOException {
    for (String names :
        List.of(
            "snapshot c-1 c-9 c-10 c-11",
            "c-3 c-2 c-1",
            "full Updates",
            "Jan Feb Mar Apr May Jun",
            "01_Nov 02_Dec 03_Jan",
            "30-12-2026 31-12-2026 01-01-2027 02-01-2027")) {
      List<Path> files = writeVersions(names);

      loadFiles(REQUEST, files);

      assertThat(readSource()).isEqualTo(files.getLast().toString());
    }
  }

  @Test
  void refusesDatesAfterANumberAndMonthsBesideOtherNames() throws IOException {
    for (String names :
        List.of(
            "region1_31-12-2026 region1_01-01-2027",
            "26-Nov 26-Dec 27-Jan",
            "db-12-31.12.2026 db-12-01.01.2027",
            "0-snapshot 2026-Mar 2026-Apr")) {
      Path directory = writeVersions(names).getFirst().getParent();

      assertThatThrownBy(() -> loadFiles(REQUEST, List.of(directory)))
          .as(names)
          .hasMessageContaining(UNORDERED);
    }
  }

  @Test
  void ambiguousNamesLoadIfTheirOrderChangesNothing() throws IOException {
    Files.writeString(root.resolve("c.csv"), "id,note\nA,same\nB,old\nB,new\n");
    Files.writeString(root.resolve("c-1.csv"), "id,note\nA,same\nC,other\n");

    assertThat(loadFiles(REQUEST, List.of(root)).counts().getInserted()).isEqualTo(3);
  }

  @Test
  void keyChangeFailsWithoutAnOperationIfTheFilesHaveDifferentColumns() throws IOException {
    fixture.loadRows(List.of("id", "note", "city"), List.of(List.of("A", "stored", "Bern")));
    LoadRequest request = REQUEST.withDeleteCondition("deleted", "true").withUnchangedValue("?");
    Files.writeString(root.resolve("1.csv"), "id,note,deleted\nA,,true\nB,?,false\n");
    Files.writeString(root.resolve("2.csv"), "id,city,deleted\nC,Basel,false\nC,Chur,false\n");

    assertThatThrownBy(() -> loadFiles(request, List.of(root)))
        .hasMessageContainingAll("1 of the inserted rows", "key has changed");

    Files.writeString(root.resolve("1.csv"), "id,note,deleted\nA,,true\nB,stored,false\n");
    assertThat(loadFiles(request, List.of(root)).notices()).isEmpty();
  }

  /** Writes one row of the key A to each file, in a new directory. */
  private List<Path> writeVersions(String names) throws IOException {
    Path directory = Files.createDirectory(root.resolve("feed" + root.toFile().list().length));
    List<Path> files = new ArrayList<>();
    for (String name : Splitter.on(' ').split(names)) {
      Path file = directory.resolve(name + ".csv");
      files.add(
          Files.writeString(file, "id,source,sequence\nA," + file + "," + files.size() + "\n"));
    }
    return files;
  }

  private LoadResult loadFiles(LoadRequest request, List<Path> paths) {
    var files =
        new InputFiles(paths, CsvOptions.DEFAULT.withOption(CsvOptions.UNION_COLUMNS, true));
    return fixture.client.getLoader().loadRows(request, files, _ -> {});
  }

  private String readSource() {
    return String.valueOf(
        fixture.client.openTable(TABLE).scan(Scan.ALL).toList().getFirst().values().get(1));
  }
}
