package dev.fdrepair.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.FileSystemDisk;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a file whose sections are grouped. */
class SectionTableTest {
  private static final int SECTION_COUNT = 400;

  private final List<byte[]> sections = new ArrayList<>();
  private Path path;
  private byte[] content;

  @BeforeEach
  void writeFile(@TempDir Path directory) throws IOException {
    path = directory.resolve("wide.segment");
    var random = new Random(1);
    int[] lengths = {0, 1, 50, 1_023, 1_024, 5_000};
    try (var writer = new FramedFile.Writer(new FileSystemDisk(), path, FileKind.SEGMENT)) {
      for (int index = 0; index < SECTION_COUNT; index++) {
        byte[] section =
            new byte[index % 150 == 7 ? 300_000 : lengths[random.nextInt(lengths.length)]];
        random.nextBytes(section);
        sections.add(section);
        writer.appendSection(MemorySegment.ofArray(section));
      }
      writer.finishDurably(Empty.getDefaultInstance());
    }
    content = Files.readAllBytes(path);
  }

  @Test
  void readerReturnsExactlyItsSection() {
    FramedFile file = FramedFile.wrap(path, content);

    for (int index = 0; index < SECTION_COUNT; index++) {
      SectionReader input = file.openSection(index);
      assertThat(input.readRemainingBytes()).isEqualTo(sections.get(index));
      assertThatThrownBy(input::readInt).isInstanceOf(CorruptFileException.class);
    }
    assertThat(file.copyContent()).isEqualTo(content);
  }

  @Test
  void damageOfAnySectionIsDetectedBeforeAndAfterItsFirstUse() {
    FramedFile file = FramedFile.wrap(path, content);
    int endOffset = FramedFile.HEADER_BYTES;
    for (int i = 0; i < SECTION_COUNT; i++) {
      int index = i;
      int length = sections.get(index).length;
      endOffset += length;
      if (length == 0) {
        continue;
      }
      SectionSlice slice = file.openSection(index).readSlice(length);
      Runnable reader = () -> slice.copyBytes(length - 1, new byte[1], 1, slice.getReads());

      invertByte(endOffset - 1);

      assertThatThrownBy(() -> FramedFile.wrap(path, content).openSection(index))
          .hasMessageContaining("checksum mismatch in section " + index);
      assertThatThrownBy(() -> ReadScope.runVerified(reader))
          .isInstanceOf(CorruptFileException.class);
      reader.run();
      assertThatThrownBy(file::verifySharedReads).isInstanceOf(CorruptFileException.class);
      invertByte(endOffset - 1);
      file.verifySharedReads();
    }
  }

  @Test
  void damageOfAMappedEntryIsDetected() {
    FramedFile file = FramedFile.wrap(path, content);
    int lastIndex = SECTION_COUNT - 1;
    assertThat(file.openSection(lastIndex).readRemainingBytes()).isEqualTo(sections.get(lastIndex));

    // The entry of the metadata and the trailer follow that of the last section.
    invertByte(content.length - 3 * SectionTable.ENTRY_BYTES);

    assertThatThrownBy(() -> file.openSection(lastIndex)).isInstanceOf(CorruptFileException.class);
  }

  private void invertByte(int offset) {
    content[offset] = (byte) ~content[offset];
  }
}
