package dev.fdrepair.server.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.Environment;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.PhantomReference;
import java.lang.ref.ReferenceQueue;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDeleterTest {
  private static final long TIMEOUT_MILLIS = 30_000;

  @Test
  void idleProcessReleasesTheMappingOfADeletedFile(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path file = Files.write(directory.resolve("large.segment"), new byte[9 << 20]);
    try (var environment = Environment.createReal()) {
      var releasedScopes = new ReferenceQueue<MemorySegment.Scope>();
      var scope = new PhantomReference<>(environment.disk().mapFile(file).scope(), releasedScopes);
      var deleter = new FileDeleter(environment);

      deleter.deleteFile(file);
      deleter.releaseMappingsIfDue();

      assertThat(releasedScopes.remove(TIMEOUT_MILLIS)).isSameAs(scope);
      assertThat(file).doesNotExist();
    }
  }
}
