package dev.fdrepair.formats.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The mounts of this process.
 *
 * @param lines in the format of /proc/self/mountinfo
 */
public record MountTable(List<String> lines) {
  private static final Path FILE = Path.of("/proc/self/mountinfo");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");
  private static final int ROOT_FIELD = 3;
  private static final int MOUNT_POINT_FIELD = 4;

  /** The table is empty on a system without that file. */
  public static MountTable readTable() {
    try {
      return new MountTable(
          Files.notExists(FILE)
              ? List.of()
              : new String(Files.readAllBytes(FILE), UTF_8).lines().toList());
    } catch (IOException failure) {
      throw FileErrors.createAccessError(FILE, failure);
    }
  }

  /** Throws INVALID_INPUT if {@code path} is in a temporary directory of systemd's PrivateTmp. */
  public void checkNotPrivate(Path path) {
    try {
      String realPath = StagedOutput.resolveLinks(path) + "/";
      // A later mount hides an earlier one.
      String root = "";
      for (String line : lines) {
        if (realPath.startsWith(getField(line, MOUNT_POINT_FIELD) + "/")) {
          root = getField(line, ROOT_FIELD);
        }
      }
      if (root.contains("/systemd-private-")) {
        throw FileErrors.createError(
            path,
            "only this node sees the directory, and systemd deletes it when the node stops (PrivateTmp); choose one outside /tmp and /var/tmp");
      }
    } catch (IOException failure) {
      throw FileErrors.createAccessError(path, failure);
    }
  }

  boolean isMountPoint(Path realPath) {
    return lines.stream()
        .anyMatch(line -> getField(line, MOUNT_POINT_FIELD).equals(realPath.toString()));
  }

  private static String getField(String line, int index) {
    return OCTAL_ESCAPE
        .matcher(Splitter.on(' ').splitToList(line).get(index))
        .replaceAll(escape ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}
