package dev.fdrepair.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.fdrepair.formats.csv.CsvOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which files a directory contributes, and in which order. */
class DirectoryInputTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hour=9/a hour=9-late/a hour=10/a hour=23/a",
        "month=9/day=30/a month=10/day=2/a month=10/day=11/a",
        "day=2027-9-30/a day=2027-10-1/a day=2027-10-10/a",
        "batch=2027-01-09/z batch=2027-01-09-late/a",
        "events-2-f3 events-09-c1 events-10-a7 events-100000000000000000000-b2",
        "20270109 20270109late 20270110 20270110T9 20270110T10",
        "00000009 0000000A 00000010 0000001A 000000A0 A0000009 A000000A",
        "01HZ19Z 01HZ1AB 01HZ9AB",
        "20270109 2027010923 20270110",
        "0-snapshot 20270109235900 20270110000000123 20270110010000",
        "1767225600 1767225601500 1767225602",
        "99999999 100000000 1000000000",
        "0-snapshot 01000009 0100000A",
        "0-snapshot 01909f00-7000 0190a000-7000",
        "1767225600.25 1767225600.5",
        "2027-01-09T08-30-00.25 2027-01-09T08-30-00.5",
        "2027-01-09.9 2027-01-09.10",
        "b9p10 b10p1",
        "b9p9 b9p10 b10p1",
        "2027-1-9T930 2027-1-9T1030",
        "c c-1 c-2 c-10",
        "batch-2a batch-9 batch-10",
        "09 0a 10 a0",
        "2027-01-10_083015 2027-01-10_0900",
        "2027-01-10-1030 2027-01-10-11",
        "2027-01-10-9 2027-01-10-11 2027-01-10-99 2027-01-10-1030",
        "20270110_083000.25 20270110_083000.5",
        "2027-01-10T08.30.00.25 2027-01-10T08.30.00.5",
        "2027-1-9T23 2027-1-10T0",
        "2027-1-9T9 2027-1-9T23 2027-1-10T0 2027-1-10T9 2027-1-10T10",
        "c.2027011008.9 c.2027011008.10 c.2027011008.11",
        "c_2027-01-10_08-00-00.9 c_2027-01-10_08-00-00.10",
        "1767225600.0 1767225600.25 1767225600.5",
        "10:00:00.123456Z 10:00:00.500Z 10:00:01Z"
      })
  void ordersNumbersByValueAndCodesAsText(String names) throws IOException {
    List<Path> expectedFiles = writeFiles(names);

    assertThat(InputFiles.listPaths(directory)).isEqualTo(expectedFiles);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "part-00000-of-00002",
        "day=1/part-00000-of-00002 day=1/part-00001-of-00002 day=2/part-00000-of-00002",
        "day=1/part-00000-of-00002 day=2/part-00000-of-00001"
      })
  void refusesAnExportThatLacksAPartUnlessItsFilesAreNamed(String names) throws IOException {
    List<Path> files = writeFiles(names);

    assertThatThrownBy(() -> new InputFiles(List.of(directory), CsvOptions.DEFAULT))
        .hasMessageContainingAll("lacks 1 of the 2 parts", "part-00001-of-00002");
    assertThat(new InputFiles(files, CsvOptions.DEFAULT).getNotices())
        .anyMatch(notice -> notice.contains("lacks 1 of the 2 parts"));
  }

  @Test
  void directoryWithoutFilesHasNoPaths() {
    assertThat(InputFiles.listPaths(directory)).isEmpty();
  }

  @Test
  void readsPartsThatAreNumberedFromOne() throws IOException {
    List<Path> files = writeFiles("part-00001-of-00002 part-00002-of-00002");

    assertThat(new InputFiles(List.of(directory), CsvOptions.DEFAULT).getFiles())
        .hasSameSizeAs(files);
  }

  private List<Path> writeFiles(String names) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String name : Splitter.on(' ').split(names)) {
      Path file = directory.resolve(name + ".csv");
      Files.createDirectories(file.getParent());
      files.add(Files.writeString(file, "id,note\n1,a\n"));
    }
    return files;
  }
}
