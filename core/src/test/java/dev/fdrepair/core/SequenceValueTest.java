package dev.fdrepair.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceValueTest {
  @ParameterizedTest
  @CsvSource({
    "1767225600000000001, 1767225600000000002",
    "20260101120000000000000000000000005, 20260101120000000000000000000000009",
    "9, 10",
    "-2, -1.5",
    "2026-01-01T00:00:00.0000000Z, 2026-01-01T00:00:00.0000001Z",
    "2026-01-01 00:00:00.000000000001, 2026-01-01 00:00:00.000000000002",
    "1969-12-31 23:59:59.1, 1969-12-31 23:59:59.2",
    "2026-03-01 10:00:00 +01:00, 2026-03-01 10:00:00 UTC",
    "9/FFFFFFFF, A/0",
    "F/0, 10/0",
    "0/9A, 0/100",
    "16/B374D848, 17/28",
    "17/28, 40/8",
    "9e3, 10e3",
    ", -1e300",
    "0000-00-00 00:00:00, 0001-01-01"
  })
  void firstValueIsOlder(@Nullable String older, String newer) {
    assertThat(parseText(older).compareOrder(parseText(newer))).isNegative();
    assertThat(parseText(newer).compareOrder(parseText(older))).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "5.0, 5",
    "2026-01-31 +00, 2026-01-31",
    "2026-01-31 -03:30, 2026-01-31",
    "1.0E3, 1000",
    "2026-03-01, 2026-03-01t00:00z",
    "2026-03-01 10:00:00.000 -0700, 2026-03-01T17:00:00Z",
    "2026-03-01 10:00:00+01, 2026-03-01 09:00:00 +0000 UTC",
    "2026-01-01 00:00:00 GMT, 1767225600",
    "1/0, 4294967296",
    "0000-00-00 00:00:00.000000,",
    "0000-00-00,"
  })
  void valuesTie(String first, @Nullable String second) {
    assertThat(parseText(first).compareOrder(parseText(second))).isZero();
    assertThat(parseText(first).isComparableTo(parseText(second))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "never",
        "NaN",
        "1d",
        "1e99999999",
        "01/07/2026",
        "12/2025",
        "01/26",
        "1/26",
        "12/25",
        "00000000000007E1",
        "2026-02-30",
        "2026-00-00",
        "2026-03-01 10:00:00 CST"
      })
  void otherTextHasNoOrder(String text) {
    assertThat(SequenceValue.tryParse(Value.of(text))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1/26, 4294967334", "07E1, 70"})
  void committedLoadKeepsTheOrderOfAmbiguousText(String text, String expected) {
    assertThat(SequenceValue.tryParseCommitted(Value.of(text)).orElseThrow().number())
        .isEqualByComparingTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1767225600000", "20260101", "7"})
  void numberOfUnknownUnitIsNotComparableToATimestamp(String number) {
    assertThat(parseText(number).isComparableTo(parseText("2026-01-02"))).isFalse();
    assertThat(parseText("2026-01-02").isComparableTo(parseText(number))).isFalse();
  }

  private static SequenceValue parseText(@Nullable String text) {
    return SequenceValue.tryParse(text == null ? null : Value.of(text)).orElseThrow();
  }
}
