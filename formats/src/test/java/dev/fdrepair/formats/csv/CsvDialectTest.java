package dev.fdrepair.formats.csv;

import static dev.fdrepair.formats.FileRows.readRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.FileRows;
import dev.fdrepair.formats.io.TableFile;
import dev.fdrepair.formats.io.TextFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the test data, a slash is a line break. */
class CsvDialectTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      value = {
        "null-value=NA => a,b/NA,/\"\",/\"NA\",x/ => [[a, b], [null, ], [, ], [NA, x]]",
        "null-value=\"\" => a,b/1,\"\"/ => [[a, b], [1, null]]",
        "escape=^ => a,b/\"x^\"y\",\"z^^\"/ => [[a, b], [x\"y, z^]]",
        "escape=^ quote=\uFFFF null-value=^N => a,b/x^,\"^/y,^N/^^N,/ => [[a, b], [x,\"/y, null], [^N, ]]",
        "columns=a,b => 1;/2;x,y,z/ => [[a, b], [1, null], [2, x,y,z]]",
        "columns=a,b => '' => [[a, b]]",
        "'' => sep=;/a;b,c/1;2,3/ => [[a, b,c], [1, 2,3]]",
        "'' => sep=:/a:b/1:2/ => [[a, b], [1, 2]]",
        "'' => ,a,a/0,x,y/ => [[column_1, a, a_2], [0, x, y]]",
        "'' => ,a/0,x/1,y/ => [[column_1, a], [0, x], [1, y]]"
      })
  void readsADialectAndWritesItBack(String options, String lines, String expectedRows)
      throws IOException {
    TableFile file = openFile(options, lines);

    assertThat(readRows(file)).hasToString(expectedRows.replace('/', '\n'));
    assertThat(copyFile(file)).hasSameBinaryContentAs(file.getPath());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      value = {
        "escape=^ => a,b/^\"x^\",c:^d^ => [[a, b], [\"x\", c:^d^]]",
        "columns=a,b skip-lines=1 => x,y/1,2/ => [[a, b], [1, 2]]",
        "omit-row-index=true => \"\",\"a\"/\"1\",\"x\"/ => [[a], [x]]",
        "omit-row-index=true => ,a/Mazda,x/ => [[column_1, a], [Mazda, x]]"
      })
  void readsADialect(String options, String lines, String expectedRows) throws IOException {
    assertThat(readRows(openFile(options, lines))).hasToString(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      value = {
        "escape=^ => a,b/1,x^/y/2,\"z^\"/ => input.csv:4: malformed quotes",
        "escape=^ => a,b/\"x\"^,y/ => input.csv:2: malformed quotes",
        "columns=a,b => 1,2,3/ => input.csv:1: expected 2 fields, but got 3; --columns",
        "null-value=x,y => a,b/ => --null-value"
      })
  void rejectsTextThatDoesNotFitTheOptions(String options, String lines, String expectedMessage) {
    assertThatThrownBy(() -> readRows(openFile(options, lines)))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
  void byteOrderMarkSelectsTheEncoding(Charset encoding) throws IOException {
    Path path = Files.writeString(directory.resolve("input.csv"), "\uFEFFa\tb\n1\tö\n", encoding);
    TableFile file = FileFormats.openFile(path, CsvOptions.DEFAULT);

    assertThat(readRows(file)).hasToString("[[a, b], [1, ö]]");
    assertThat(copyFile(file)).hasSameBinaryContentAs(path);
    assertThat(TextFiles.readText(path, UTF_8, "")).isEqualTo("a\tb\n1\tö\n");
  }

  @Test
  void readsAndWritesGzipAndRejectsATruncatedFile() throws IOException {
    Path path = directory.resolve("input.csv.gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(path))) {
      output.write("a,b\n1,x\n".getBytes(UTF_8));
    }

    Path copy = copyFile(new CsvFile(path, CsvOptions.DEFAULT, 4));
    Files.write(path, Arrays.copyOf(Files.readAllBytes(path), (int) Files.size(path) - 4));

    try (var input = new GZIPInputStream(Files.newInputStream(copy))) {
      assertThat(input).hasContent("a,b\n1,x\n");
    }
    assertThatThrownBy(() -> readRows(path)).hasMessageContaining("truncated");
  }

  @Test
  void readsAllGzipMembersAndRejectsADamagedOne() throws IOException {
    Path path = directory.resolve("input.csv.gz");
    byte[] first = compressText("a,b\n1,x\n");
    byte[] second = compressText("2,y\n");
    Files.write(path, Bytes.concat(first, second));
    assertThat(readRows(path)).hasSize(3);

    for (int length = 1; length < second.length; length++) {
      Files.write(path, Bytes.concat(first, Arrays.copyOf(second, length)));
      assertThatThrownBy(() -> readRows(path)).hasMessageContaining("input.csv.gz");
    }
    second[0] ^= 1;
    Files.write(path, Bytes.concat(first, second));
    assertThatThrownBy(() -> readRows(path)).hasMessageContaining("input.csv.gz");
  }

  private static byte[] compressText(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private TableFile openFile(String options, String lines) throws IOException {
    return FileFormats.openFile(
        Files.writeString(directory.resolve("input.csv"), lines.replace('/', '\n')),
        new CsvOptions(
            Splitter.on(' ').omitEmptyStrings().withKeyValueSeparator('=').split(options)));
  }

  /** Writes the rows in the file's own format, by merging an empty part and a full one. */
  private Path copyFile(TableFile file) throws IOException {
    List<Path> parts = List.of(directory.resolve("part-0"), directory.resolve("part-1"));
    FileRows.writeRows(parts.getFirst(), file.getFormat(), List.of(file.getColumnNames()));
    FileRows.writeRows(parts.getLast(), file.getFormat(), readRows(file));
    Path output = directory.resolve("output");
    file.getFormat().mergeFiles(parts, output, file.getColumnNames());
    return output;
  }
}
