package dev.fdrepair.repair.similarity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueSimilarityTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SALEM      | Salem        | true  | true
          Salem      | SALEM        | false | true
          Sal        | Salem        | true  | false
          'Salem  '  | Salem        | false | true
          Zurich     | Zürich       | true  | false
          1907       | 01907        | true  | true
          5551234    | 555-1234     | true  | true
          12.5       | 12.49        | true  | false
          12.500     | 12.5         | false | true
          1.25       | 12.5         | false | false
          -5         | 5            | false | false
          27/09/1988 | 1988-09-27   | false | true
          1/12/2020  | 11/2/2020    | false | false
          Selam      | Salem        | false | false
          """)
  void recognizesCopies(String value, String original, boolean isLossy, boolean isReformatted) {
    assertThat(ValueSimilarity.isLossyCopy(Value.of(value), Value.of(original))).isEqualTo(isLossy);
    assertThat(ValueSimilarity.isReformatted(Value.of(value), Value.of(original)))
        .isEqualTo(isReformatted);
  }

  @ParameterizedTest
  @CsvSource({
    "1200.00, 1260.00, true",
    "12 Elm St, 14 Elm St, true",
    "617-555-0134, 857-221-9048, true",
    "617-555-0134, 617-555-0184, false",
    "EQ-56545, EQ-59545, false",
    "P102903, P102093, false",
    "1600, 1500, true",
    "148.63, 148.43, true",
    "Bearing 91 rev S, Bearing 91, true",
    "Bearing 91, Bearing 91 rev S, false",
    "Bearings, Bearing, false",
    "12 Elm St, 12 Oak St, false"
  })
  void tellsARevisionFromATypo(String value, String original, boolean expected) {
    assertThat(ValueSimilarity.isRevision(Value.of(value), Value.of(original))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1230 Elm St, 1232 Elm St, true",
    "1230 HARBOR RD, 1232 HARBOR RD, true",
    "Hauptstr. 1230, Hauptstr. 1232, true",
    "AB 1230 CD, AB 1232 CD, false"
  })
  void newNumberIsARevisionBesideWordsButNotInACode(
      String original, String value, boolean expected) {
    assertThat(ValueSimilarity.isRevision(Value.of(value), Value.of(original))).isEqualTo(expected);
  }
}
