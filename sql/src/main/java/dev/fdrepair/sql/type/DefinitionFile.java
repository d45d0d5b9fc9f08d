package dev.fdrepair.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * A resource with one definition per line. An indented line continues one, and # starts a comment.
 */
public final class DefinitionFile {
  private DefinitionFile() {}

  /** Reads the resource {@code name} in the package of {@code owner}. */
  public static List<String> readDefinitions(Class<?> owner, String name) {
    try {
      return Resources.toString(Resources.getResource(owner, name), UTF_8)
          .replaceAll("\n +", " ")
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
