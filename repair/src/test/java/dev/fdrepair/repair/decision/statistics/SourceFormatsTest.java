package dev.fdrepair.repair.decision.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceFormatsTest {
  /**
   * Each source has a letter: U writes upper case, M mixed case, and u only one upper-case value.
   */
  @ParameterizedTest
  @CsvSource({
    "MMMM, 0, 0",
    "UMMM, 1, 0",
    "MUMUM, 10, 0",
    "UM, 1, 2",
    "UUUM, 0, 8",
    "uMMM, 0, 0",
    "U, 0, 0"
  })
  void findsTheSourcesThatDeviate(String sources, long expectedUpperMask, long expectedMixedMask) {
    List<SampledColumn.Cell> cells = new ArrayList<>();
    long[] sourceMasks = new long[40 * sources.length()];
    for (int row = 0; row < sourceMasks.length; row++) {
      int source = row % sources.length();
      String text =
          switch (sources.charAt(source)) {
            case 'M' -> "Town" + (1000 + row);
            case 'U' -> "TOWN" + (1000 + row);
            default -> "TOWN1000";
          };
      cells.add(new SampledColumn.Cell(Value.of(text), false, false, -1));
      sourceMasks[row] = 1L << source;
    }

    var formats = new SourceFormats(cells, sourceMasks, sources.length());

    assertThat(formats.findSources(Value.of("SALEM"), Value.of("Salem")))
        .isEqualTo(expectedUpperMask);
    assertThat(formats.findSources(Value.of("Salem"), Value.of("SALEM")))
        .isEqualTo(expectedMixedMask);
  }

  /** Source 0 abbreviates Road. The values of all sources have the same lengths and characters. */
  @ParameterizedTest
  @CsvSource({
    "7 Elm Rd, 7 Elm Road, 1",
    "7 Elm Road, 7 Elm Rd, 0",
    "7 Elm Rd, 8 Elm Rd, 0",
    "7 Elm St, 7 Elm Street, 0"
  })
  void findsTheSourceOfAWord(String value, String original, long expectedMask) {
    List<SampledColumn.Cell> cells = new ArrayList<>();
    long[] sourceMasks = new long[120];
    for (int row = 0; row < sourceMasks.length; row++) {
      int source = row % 3;
      String suffix = row % 2 == 0 ? " Elm St" : source == 0 ? " Birch Rd" : " Elm Road";
      cells.add(new SampledColumn.Cell(Value.of((100 + row) + suffix), false, false, -1));
      sourceMasks[row] = 1L << source;
    }

    var formats = new SourceFormats(cells, sourceMasks, 3);

    assertThat(formats.findSources(Value.of(value), Value.of(original))).isEqualTo(expectedMask);
  }
}
