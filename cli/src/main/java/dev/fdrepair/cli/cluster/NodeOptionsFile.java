package dev.fdrepair.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.rpc.ClusterDirectory;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Properties;

/**
 * {@code node-options.properties}, in which a local cluster keeps {@code --memory} for later
 * starts. Its properties are {@code format_version} and {@code heap_bytes}.
 */
public record NodeOptionsFile(ClusterDirectory directory) {
  private static final String FORMAT_VERSION = "1";

  /** Returns the options of detached nodes, with the stored heap size if there is one. */
  public NodeOptions readOptions() {
    var properties = new Properties();
    try (Reader reader = Files.newBufferedReader(getPath())) {
      properties.load(reader);
    } catch (NoSuchFileException _) {
      return NodeOptions.DETACHED;
    } catch (IOException failure) {
      throw FileErrors.createAccessError(getPath(), failure);
    }
    Long heapBytes = Longs.tryParse(properties.getProperty("heap_bytes", ""));
    if (heapBytes == null || !FORMAT_VERSION.equals(properties.getProperty("format_version"))) {
      throw FileErrors.createError(
          getPath(), "expected format_version=" + FORMAT_VERSION + " and an integer heap_bytes");
    }
    return NodeOptions.DETACHED.withHeapBytes(heapBytes);
  }

  public void writeHeapBytes(long heapBytes) {
    String text = "format_version=" + FORMAT_VERSION + "\nheap_bytes=" + heapBytes + "\n";
    FileLocks.runWithLock(
        directory.path().resolve("node-options.lock"),
        () -> new FileSystemDisk().writeFileAtomically(getPath(), text.getBytes(UTF_8)));
  }

  private Path getPath() {
    return directory.path().resolve("node-options.properties");
  }
}
