package dev.fdrepair.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.KeyNotation;
import dev.fdrepair.core.table.KeySpellings;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyNotationTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "70|070|0070|70.0|70.00|70.|+70|7.0E1|7e+1| 70|70 ",
        "1000|1,000|1,000.00",
        "1/2/2026|01/02/2026|1/02/2026| 1/2/2026",
        "0|00|-0|0.0|-0.0",
        "-0.5|-.5|-0.50|-00.5|-5e-1",
        "true|True|TRUE|tRUE|true ",
        "2026-01-31|2026-01-31 00:00|2026-01-31 00:00:00|2026-01-31T00:00:00|2026-01-31T00:00:00.0"
            + "|2026-01-31t00:00:00|2026-01-31T00:00:00Z|2026-01-31T01:00:00+01|2026-01-30T23:00:00-01| 2026-01-31",
        "f81d4fae-7dec-11d0-a765-00a0c91e6bf6|F81D4FAE-7DEC-11D0-A765-00A0C91E6BF6|F81d4fae-7dec-11d0-a765-00a0c91e6bf6"
      })
  void noFormatWritesTwoSpellingsOfAValue(String texts) {
    String[] spellings = texts.split("\\|", -1);

    assertThat(countValues(spellings)).isEqualTo(1);
    for (String first : spellings) {
      for (String second : spellings) {
        assertThat(first.equals(second) || !isUniform(first, second))
            .as("'%s' and '%s'", first, second)
            .isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0|7|-7|10|0.5|1.25|12E3|12000|a|A|A7|A07|",
        "000|007|100|1000",
        "0.00|1.10|1.25|-3.00",
        "1970-01-01T00:00:01Z|1970-01-01T00:00:01.25Z",
        "7|46053|20260131|20260132",
        "31.01.2026|01.02.2026|02.01.2026",
        "SKU-10|SKU-1000|item12|7",
        "True|False"
      })
  void distinctValuesOfOneFormatAreUniform(String texts) {
    String[] cells = texts.split("\\|", -1);

    assertThat(countValues(cells)).isEqualTo(cells.length);
    assertThat(isUniform(cells)).isTrue();
  }

  private static long countValues(String... cells) {
    return Stream.of(cells).map(Value::of).map(KeySpellings::canonicalizeCell).distinct().count();
  }

  private static boolean isUniform(String... cells) {
    var notation = new KeyNotation(1);
    for (String cell : cells) {
      notation.addCell(0, cell.getBytes(UTF_8), 0, cell.length());
    }
    return notation.isUniform();
  }
}
