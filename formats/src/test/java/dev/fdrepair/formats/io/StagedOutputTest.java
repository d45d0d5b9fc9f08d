package dev.fdrepair.formats.io;

import static dev.fdrepair.formats.FileRows.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.FileRows;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.csv.CsvOptions;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StagedOutputTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"rows.csv,utf-8", "rows.csv,utf-16", "rows.parquet,utf-8"})
  void mergesPartsInOrderWithOneHeader(String name, Charset encoding) {
    Path target = directory.resolve(name);
    var options = CsvOptions.DEFAULT.withOption(CsvOptions.ENCODING, encoding);
    FileFormat format = FileFormats.chooseFormat(target, options);
    List<String> header = createRow("id", "city");

    try (StagedOutput output = StagedOutput.createFile(target)) {
      List<Path> parts = output.getPartFiles(3);
      FileRows.writeRows(parts.get(0), format, List.of(header, createRow("1", "Köln")));
      FileRows.writeRows(parts.get(1), format, List.of(header));
      FileRows.writeRows(parts.get(2), format, List.of(header, createRow("2", null)));
      output.commitParts(parts, format, header);
    }

    assertThat(FileRows.readRows(new InputFiles(List.of(target), options)))
        .containsExactly(header, createRow("1", "Köln"), createRow("2", null));
  }

  @Test
  void refusesAnInputBehindAnAbsentDirectoryAndALink() throws IOException {
    Path input = Files.writeString(directory.resolve("rows.csv"), "old");
    Files.createSymbolicLink(directory.resolve("link"), directory);
    Path target = directory.resolve("absent/../link/rows.csv");

    assertThatThrownBy(() -> StagedOutput.checkDistinct(target, List.of(input)))
        .hasMessageContaining("would overwrite");
  }

  @Test
  void leavesTheTargetUnchangedWithoutACommit() throws IOException {
    Path target = Files.writeString(directory.resolve("rows.csv"), "old");

    try (StagedOutput output = StagedOutput.createFile(target)) {
      Files.writeString(output.getPath(), "new");
    }

    assertThat(target).hasContent("old");
    assertThat(directory.toFile().list()).containsExactly("rows.csv");
  }

  @Test
  void commitSyncsTheFileAndItsDirectoryAndKeepsThePermissions() throws IOException {
    Path target = Files.writeString(directory.resolve("rows.csv"), "old");
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-------"));
    List<String> syncedPaths = new ArrayList<>();

    try (StagedOutput output = StagedOutput.createFile(target);
        var recording = new RecordingStream()) {
      Files.writeString(output.getPath(), "new");
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent("jdk.FileForce", event -> syncedPaths.add(event.getString("path")));
      recording.startAsync();
      output.commit();
      recording.stop();
      assertThat(syncedPaths)
          .containsExactly(output.getPath().toString(), directory.toRealPath().toString());
    }

    assertThat(target).hasContent("new");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
        .isEqualTo("rw-------");
  }

  @Test
  void refusesADirectoryThatHasFiles() throws IOException {
    Files.writeString(directory.resolve("rows.csv"), "old");

    assertThatThrownBy(() -> StagedOutput.createDirectory(directory))
        .hasMessageContaining("new or empty directory");
  }

  @Test
  void recognizesAnInputBehindALink() throws IOException {
    Path input = Files.writeString(directory.resolve("input.csv"), "id");
    Path link = Files.createSymbolicLink(directory.resolve("link.csv"), input);

    assertThatThrownBy(() -> StagedOutput.checkDistinct(link, List.of(input)))
        .hasMessageContaining("would overwrite");
  }

  @Test
  void refusesToReplaceTheFileBehindADescriptor() throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), "old");
    Process process =
        new ProcessBuilder("cat")
            .redirectOutput(ProcessBuilder.Redirect.appendTo(file.toFile()))
            .start();
    try {
      assertThatThrownBy(() -> StagedOutput.createFile(Path.of("/proc/" + process.pid() + "/fd/1")))
          .hasMessageContaining("behind this descriptor");
    } finally {
      process.destroy();
    }
  }
}
