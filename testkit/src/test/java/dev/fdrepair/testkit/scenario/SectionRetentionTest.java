package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.ReadScope;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SectionRetentionTest {
  private static final int COLUMN_COUNT = 3_500;

  @Test
  void fileOfAWideSegmentReleasesSectionsAfterARead(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("wide.segment");
    try (var writer = new FramedFile.Writer(new FileSystemDisk(), path, FileKind.SEGMENT)) {
      for (int column = 0; column < COLUMN_COUNT; column++) {
        writer.appendSection(MemorySegment.ofArray(new byte[Long.BYTES]));
      }
      var _ = writer.finishDurably(Empty.getDefaultInstance());
    }
    FramedFile file = FramedFile.wrap(path, Files.readAllBytes(path));

    ReadScope.runVerified(() ->
        IntStream.range(0, COLUMN_COUNT)
            .forEach(column -> assertThat(file.openSection(column).readLong()).isZero()));

    expectFailure(
        "retained sections",
        () ->
            assertThat(file)
                .extracting("openSections", InstanceOfAssertFactories.ATOMIC_REFERENCE_ARRAY)
                .filteredOn(Objects::nonNull)
                .as("retained sections")
                .hasSizeLessThan(COLUMN_COUNT));
  }
}
