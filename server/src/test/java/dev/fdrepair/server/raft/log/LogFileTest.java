package dev.fdrepair.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.LogBatch;
import dev.fdrepair.server.raft.proto.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFileTest {
  private static final Snapshot SNAPSHOT = Snapshot.newBuilder().setPosition(10).setTerm(1).build();

  private final Disk disk = new FileSystemDisk();
  private Path path;

  @BeforeEach
  void choosePath(@TempDir Path directory) {
    path = directory.resolve("test.raftlog");
  }

  @Test
  void reopenedFileHasTheFlushedEntriesOnly() {
    try (LogFile log = LogFile.create(disk, path, SNAPSHOT, List.of(createEntry(11, 1)))) {
      log.appendEntry(createEntry(12, 1));
      log.flush();
      log.appendEntry(createEntry(13, 1));
    }

    try (LogFile log = LogFile.open(disk, path)) {
      assertThat(log.getSnapshot()).isEqualTo(SNAPSHOT);
      assertThat(log.getEntries()).containsExactly(createEntry(11, 1), createEntry(12, 1));
    }
  }

  @Test
  void entryReplacesTheSuffixFromItsPosition() {
    writeFrames(3);
    try (LogFile log = LogFile.open(disk, path)) {
      log.truncateFrom(12);
      log.appendEntry(createEntry(12, 2));
      log.flush();
    }

    assertThat(LogFile.readSealedEntries(disk, path))
        .containsExactly(createEntry(11, 1), createEntry(12, 2));
  }

  @Test
  void tornTailOfAnyLengthIsTruncatedInTheActiveFileAndRefusedInASealedOne() throws IOException {
    int intactLength = writeFrames(1).length;
    byte[] content = writeFrames(2);
    for (int length = intactLength + 1; length < content.length; length++) {
      Files.write(path, Arrays.copyOf(content, length));
      assertCorrupt(() -> LogFile.readSealedEntries(disk, path));
      try (LogFile log = LogFile.open(disk, path)) {
        log.appendEntry(createEntry(12, 2));
        log.flush();
      }

      assertThat(LogFile.readSealedEntries(disk, path))
          .containsExactly(createEntry(11, 1), createEntry(12, 2));
    }
  }

  @Test
  void partlyOverwrittenZerosAreATornTail() throws IOException {
    int intactLength;
    try (LogFile log = LogFile.create(disk, path, SNAPSHOT, List.of())) {
      log.appendEntry(createEntry(11, 1));
      log.flush();
      intactLength = (int) log.getWrittenBytes();
      long fileSize = disk.getFileSize(path);
      log.appendEntry(createEntry(12, 1));
      log.flush();
      assertThat(disk.getFileSize(path)).isEqualTo(fileSize);
    }
    byte[] content = disk.readFile(path);

    for (int lostOffset : List.of(intactLength, intactLength + 20)) {
      byte[] torn = content.clone();
      Arrays.fill(torn, lostOffset, lostOffset + 20, (byte) 0);
      Files.write(path, torn);
      try (LogFile log = LogFile.open(disk, path)) {
        log.finishFile();
      }
      assertThat(LogFile.readSealedEntries(disk, path)).containsExactly(createEntry(11, 1));
    }
  }

  @Test
  void everyFlippedBitBeforeTheLastFrameIsCorruption() throws IOException {
    int lastFrameOffset = writeFrames(1).length;
    byte[] content = writeFrames(2);
    for (int bit = 0; bit < lastFrameOffset * Byte.SIZE; bit++) {
      byte[] damaged = content.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      for (int preallocatedBytes : List.of(0, 100)) {
        Files.write(path, Arrays.copyOf(damaged, damaged.length + preallocatedBytes));

        assertCorrupt(() -> LogFile.open(disk, path));
      }
    }
  }

  @Test
  void randomDamageYieldsAnErrorOrAPrefixOfTheEntries() throws IOException {
    byte[] content = writeFrames(10);
    List<LogBatch> batches = new FrameFile(disk, path).readCompleteFile(LogBatch.parser());
    var random = new Random(Long.getLong("fuzz.seed", 1));
    for (int iteration = 0; iteration < 2_000; iteration++) {
      byte[] damaged = Arrays.copyOf(content, 1 + random.nextInt(2 * content.length));
      random
          .ints(random.nextInt(4), 0, damaged.length)
          .forEach(offset -> damaged[offset] = (byte) random.nextInt());
      Files.write(path, damaged);
      try {
        List<LogBatch> prefix = new FrameFile(disk, path).readContent(LogBatch.parser()).messages();
        assertThat(prefix).isEqualTo(batches.subList(0, prefix.size()));
      } catch (FdRepairException failure) {
        assertThat(failure.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA);
      }
    }
  }

  private byte[] writeFrames(int entryCount) {
    try (LogFile log = LogFile.create(disk, path, SNAPSHOT, List.of())) {
      for (int i = 1; i <= entryCount; i++) {
        log.appendEntry(createEntry(SNAPSHOT.getPosition() + i, 1));
        log.flush();
      }
      log.finishFile();
    }
    return disk.readFile(path);
  }

  private void assertCorrupt(Runnable read) {
    assertThatThrownBy(read::run)
        .hasMessageContaining(path + " has an invalid frame at offset")
        .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_DATA);
  }

  private static Entry createEntry(long position, int term) {
    return Entry.newBuilder()
        .setPosition(position)
        .setTerm(term)
        .setCommand(ByteString.copyFromUtf8("command"))
        .build();
  }
}
