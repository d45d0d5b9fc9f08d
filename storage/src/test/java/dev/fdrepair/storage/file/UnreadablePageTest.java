package dev.fdrepair.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.env.FileSystemDisk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Truncating a mapped file causes the same SIGBUS as a device error. */
class UnreadablePageTest {
  private static final int SECTION_BYTES = 1 << 20;

  private Path path;
  private FramedFile file;

  @BeforeEach
  void mapFile(@TempDir Path directory) {
    path = directory.resolve("test.segment");
    try (var writer = new FramedFile.Writer(new FileSystemDisk(), path, FileKind.SEGMENT)) {
      writer.appendSection(MemorySegment.ofArray(new byte[SECTION_BYTES]));
      writer.finishDurably(Empty.getDefaultInstance());
      file = FramedFile.open(new FileSystemDisk(), path, FileKind.SEGMENT, Arena.ofAuto());
    }
  }

  @Test
  void verificationReportsTheFileAsCorrupt() throws IOException {
    truncateFile();

    assertThatThrownBy(() -> file.openSection(0))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining("unreadable");
  }

  @Test
  void compiledReadOfAVerifiedSectionNeverReturnsAValue() throws IOException {
    SectionSlice section = file.openSection(0).readSlice(SECTION_BYTES);
    truncateFile();

    for (int round = 0; round < 20; round++) {
      for (int i = 0; i < 200_000; i++) {
        var _ = findReadFailure(section, i % 100);
      }
      assertThat(findReadFailure(section, SECTION_BYTES - Long.BYTES))
          .contains(ErrorCode.CORRUPT_DATA);
    }
  }

  private static Optional<ErrorCode> findReadFailure(SectionSlice section, long offset) {
    try {
      long value = section.readLong(offset, section.getReads());
      UnreadablePageException.checkPastReads();
      return value == 0 ? Optional.empty() : Optional.of(ErrorCode.INTERNAL);
    } catch (InternalError failure) {
      return Optional.of(FdRepairException.from(failure).getCode());
    }
  }

  private void truncateFile() throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.truncate(SECTION_BYTES / 2);
    }
  }
}
