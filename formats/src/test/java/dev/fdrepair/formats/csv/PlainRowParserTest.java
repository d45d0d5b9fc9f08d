package dev.fdrepair.formats.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import dev.fdrepair.client.load.LiteralQuoteDetector;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.FileRows;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file in UTF-16 is the reference, because the CSV library parses all of its lines. */
class PlainRowParserTest {
  private static final List<String> PLAIN_FIELDS =
      List.of("", "1", "12345", "a", "a longer text", "N", "\"N\"", "\"\"", "\"a\"", "ö😀", "a\tb");
  private static final List<String> RARE_FIELDS =
      List.of(
          " ",
          " a",
          "\u00a0a",
          "5\" disk",
          "\"a,b\"",
          "\"a, b\"",
          "\"a\"\"b\"",
          "\"a\rb\nc\"",
          "\"a,b\n1,2,c\"",
          "\"a, b\nx, y, c\"",
          "\"a,\nx,,c\"",
          "a,b",
          "id");
  private static final List<String> RARE_LINES =
      List.of("", ",,", " ,,", "id,a,b", "1,2", "\"id\",A,b");
  private static final List<String> LINE_ENDS = List.of("\n", "\r\n", "\r");
  private static final List<String> NULL_VALUES = List.of("", "N", "\"N\"");

  @TempDir Path directory;

  @Test
  void smallFilesYieldTheRowsLinesAndMessagesOfTheLibrary() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      compareWithLibrary(random, random.nextInt(40));
    }
  }

  @Test
  void linesMayCrossTheEndOfTheBuffer() throws IOException {
    for (int seed = 0; seed < 6; seed++) {
      compareWithLibrary(new SplittableRandom(seed), 50_000);
    }
  }

  @Test
  void onlyOtherLinesAreLeftToTheLibrary() throws IOException {
    var parser =
        new PlainRowParser(
            0,
            2,
            CsvOptions.DEFAULT.createDialect(','),
            new HeaderFields(List.of("id", "a")),
            new LiteralQuoteDetector(',', Range.singleton(2), 1));
    InputStream stream =
        parser.openStream(
            new ByteArrayInputStream("id,a\n1,ö\r\n\"2\",\"b,c\"\n3\n4,d\n".getBytes(UTF_8)));
    List<Long> lines = new ArrayList<>();

    assertThat(stream.read(new byte[100])).isEqualTo("id,a\n".length());
    assertThat(parser.emitRows(1, (_, _, _, line) -> lines.add(line))).isEqualTo(2);

    assertThat(lines).containsExactly(2L, 3L);
    assertThat(stream.readAllBytes()).asString(UTF_8).isEqualTo("3\n4,d\n");
  }

  @Test
  void invalidUtf8IsRefusedInAnyLine() throws IOException {
    String rows = "1,a\n".repeat(100_000);
    Path path =
        Files.writeString(
            directory.resolve("input.csv"), "id,a\n" + rows + "2,ö\n" + rows, ISO_8859_1);

    assertThatThrownBy(() -> FileRows.readRows(path))
        .isInstanceOf(FdRepairException.class)
        .hasMessageContaining("--encoding");
  }

  private void compareWithLibrary(SplittableRandom random, int lineCount) throws IOException {
    int rarity = 1 << random.nextInt(2, 8);
    String lineEnd = pickElement(LINE_ENDS.subList(0, 2), random);
    var text = new StringBuilder("id,a,b" + lineEnd);
    for (int line = 0; line < lineCount; line++) {
      if (random.nextInt(rarity) == 0) {
        text.append(pickElement(RARE_LINES, random));
      } else {
        for (int field = 0; field < 3; field++) {
          text.append(field == 0 ? "" : ",")
              .append(
                  pickElement(random.nextInt(rarity) == 0 ? RARE_FIELDS : PLAIN_FIELDS, random));
        }
      }
      text.append(random.nextInt(rarity) == 0 ? pickElement(LINE_ENDS, random) : lineEnd);
    }
    text.setLength(text.length() - random.nextInt(2));
    CsvOptions options =
        CsvOptions.DEFAULT
            .withOption(CsvOptions.DELIMITER, ',')
            .withOption(CsvOptions.NULL_VALUE, pickElement(NULL_VALUES, random));

    assertThat(readEvents(text, UTF_8, options)).isEqualTo(readEvents(text, UTF_16, options));
  }

  private List<String> readEvents(CharSequence text, Charset encoding, CsvOptions options)
      throws IOException {
    Path path = Files.writeString(directory.resolve("input.csv"), text, encoding);
    List<String> events = new ArrayList<>();
    try {
      var file = new CsvFile(path, options, Integer.MAX_VALUE);
      file.readSplit(
          0,
          (buffer, offsets, lengths, line) ->
              events.add(line + ": " + RowBuilder.copyCells(buffer, offsets, lengths)),
          (line, cause, _) -> events.add(line + ": " + cause));
      events.addAll(file.getRowNotices());
    } catch (FdRepairException failure) {
      events.add(failure.getMessage());
    }
    return events;
  }

  private static String pickElement(List<String> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
