package dev.fdrepair.cli.terminal;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;

/** The JSON form of command results. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .build();

  private Json() {}

  /** Formats a map or a record as one ASCII line. Record components get snake_case names. */
  public static String formatObject(Object object) {
    try {
      return MAPPER.writeValueAsString(object);
    } catch (JsonProcessingException failure) {
      throw new IllegalArgumentException(
          "cannot format " + object.getClass() + " as JSON", failure);
    }
  }
}
