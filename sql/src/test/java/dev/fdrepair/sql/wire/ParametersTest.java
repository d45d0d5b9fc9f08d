package dev.fdrepair.sql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.BinaryFormat;
import dev.fdrepair.sql.type.SqlType;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected texts are those of PostgreSQL's casts to text. */
class ParametersTest {
  private static final int FLOAT8_OID = 701;
  private static final int NUMERIC_OID = 1700;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "16|TRUE|true",
        "16|t|true",
        "16|0|false",
        "23|+007|7",
        "700|1000000|1e+06",
        "700|0.1|0.1",
        "701|-inf|-Infinity",
        "1700|1E+3|1000",
        "1700|12.50|12.50",
        "1082|2026-01-31 +00|2026-01-31",
        "1114|2026-01-31T10:00:00.50+02|2026-01-31 10:00:00.5",
        "1184|2026-01-31 10:00+02|2026-01-31 08:00:00+00",
        "1000|{t,NULL}|{t,NULL}"
      })
  void normalizesATextParameter(int oid, String text, String expectedText) {
    assertThat(decodeText(oid, text)).isEqualTo(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "1.0E-4,0.0001",
    "0.00001,1e-05",
    "100.0,100",
    "-0.0,-0",
    "123456789012345,123456789012345",
    "1.5E15,1.5e+15",
    "1e23,9.999999999999999e+22",
    "-1e23,-9.999999999999999e+22",
    "4.9E-324,5e-324",
    "NaN,NaN"
  })
  void doubleHasTheSameTextInBothFormats(String text, String expectedText) {
    ByteBuffer binary = ByteBuffer.allocate(Double.BYTES).putDouble(0, Double.parseDouble(text));

    assertThat(decodeText(FLOAT8_OID, text)).isEqualTo(expectedText);
    assertThat(Parameters.decodeParameter(SqlType.DOUBLE, true, binary, ZoneOffset.UTC).text())
        .isEqualTo(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "DATE,7fffffff,infinity",
    "DATE,80000000,-infinity",
    "DATE,002c95d4,10000-01-01",
    "DATE,fff49d7b,0044-03-15 BC",
    "TIMESTAMP,7fffffffffffffff,infinity",
    "TIMESTAMPTZ,8000000000000000,-infinity",
    "TIME,000000141dd76000,24:00:00"
  })
  void extremeDatesHaveBothFormats(SqlType type, String hexText, String text) {
    byte[] bytes = HexFormat.of().parseHex(hexText);

    assertThat(
            Parameters.decodeParameter(type, true, ByteBuffer.wrap(bytes), ZoneOffset.UTC).text())
        .isEqualTo(text);
    assertThat(decodeText(type.getOid(), text)).isEqualTo(text);
    assertThat(BinaryFormat.encodeValue(Value.of(text), type)).isEqualTo(bytes);
  }

  @Test
  void refusesANumericWithAHugeExponent() {
    assertThatThrownBy(() -> decodeText(NUMERIC_OID, "1e999999999"))
        .hasMessageContaining("number of digits");
  }

  private static String decodeText(int oid, String text) {
    return Parameters.decodeParameter(
            Parameters.resolveOid(oid), false, UTF_8.encode(text), ZoneOffset.UTC)
        .toCellText();
  }
}
