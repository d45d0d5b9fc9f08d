package dev.fdrepair.testkit.scenario;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.column.InMemorySection;
import dev.fdrepair.storage.delta.DeltaBuilder;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.history.HistoryRecord;
import dev.fdrepair.storage.proto.StoredRowHistory;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLayout;
import dev.fdrepair.storage.segment.SegmentLimits;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SectionRetentionTest {
  private static final int COLUMN_COUNT = 3_500;
  private static final int SEGMENT_COUNT = 100;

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

    assertThat(file)
        .extracting("sections.openGroups", InstanceOfAssertFactories.ATOMIC_REFERENCE_ARRAY)
        .filteredOn(Objects::nonNull)
        .as("retained sections")
        .hasSizeLessThan(COLUMN_COUNT / 100);
  }

  @ParameterizedTest
  @EnumSource
  void readOfAllColumnsFitsIntoASmallHeap(Source source, @TempDir Path directory)
      throws IOException, InterruptedException {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-XX:MaxDirectMemorySize=256m",
                "-cp",
                System.getProperty("java.class.path"),
                ColumnReader.class.getName(),
                source.name(),
                directory.resolve("wide.segment").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();

    int exitCode = process.waitFor();

    assertThat(exitCode).as("%s", Files.readString(output)).isZero();
  }

  enum Source {
    SMALL_SEGMENTS,
    LARGE_SEGMENTS,
    IN_MEMORY_SEGMENTS,
    DELTAS
  }

  /** Reads 350,000 columns of objects that stay reachable. */
  static final class ColumnReader {
    private static final int DELTA_COLUMN_COUNT = 100;
    private static final SegmentLayout LAYOUT = new SegmentLayout(COLUMN_COUNT, List.of(0), null);

    private ColumnReader() {}

    public static void main(String[] arguments) {
      Path path = Path.of(arguments[1]);
      switch (Source.valueOf(arguments[0])) {
        case SMALL_SEGMENTS -> readSegments(writeSegment(path, 1));
        case LARGE_SEGMENTS -> readSegments(writeSegment(path, 4_096));
        case IN_MEMORY_SEGMENTS ->
            readSegments(() -> createBuilder(1).buildInMemory(Compression.NONE));
        case DELTAS -> readDeltas();
      }
    }

    private static void readSegments(Supplier<Segment> factory) {
      List<Segment> segments = Stream.generate(factory).limit(SEGMENT_COUNT).toList();
      ReadScope.runVerified(() -> {
        for (Segment segment : segments) {
          for (int column = 0; column < COLUMN_COUNT; column++) {
            checkCell(segment.getRequiredValue(0, column), column);
          }
        }
      });
    }

    private static void readDeltas() {
      var builder = new DeltaBuilder();
      builder.addCell(
          SegmentDelta.HISTORY_COLUMN,
          0,
          new HistoryRecord(StoredRowHistory.getDefaultInstance()).packHistory());
      for (int column = 0; column < DELTA_COLUMN_COUNT; column++) {
        builder.addCell(column, 0, createCell(column));
      }
      DeltaBuilder.EncodedDelta encoded = builder.encodeDelta();
      InMemorySection section = InMemorySection.copyOf(encoded.section());
      List<SegmentDelta> deltas =
          Stream.generate(() -> new SegmentDelta(encoded.reference(), 1, section::openReader))
              .limit((long) SEGMENT_COUNT * COLUMN_COUNT / DELTA_COLUMN_COUNT)
              .toList();
      for (SegmentDelta delta : deltas) {
        for (int column = 0; column < DELTA_COLUMN_COUNT; column++) {
          checkCell(delta.findCells(column).getValues().getValue(0), column);
        }
      }
    }

    /** Each call of the result maps the file again. */
    private static Supplier<Segment> writeSegment(Path path, int rowCount) {
      var disk = new FileSystemDisk();
      try (var writer = new FramedFile.Writer(disk, path, FileKind.SEGMENT)) {
        writer.finishDurably(createBuilder(rowCount).writeSegment(writer, Compression.NONE));
      }
      return () ->
          Segment.readSegments(
                  FramedFile.open(disk, path, FileKind.SEGMENT, Arena.ofAuto()), LAYOUT)
              .getFirst();
    }

    /** Rows after the first have only a key. */
    private static SegmentBuilder createBuilder(int rowCount) {
      var builder = new SegmentBuilder(LAYOUT, new SegmentLimits(rowCount, Long.MAX_VALUE));
      for (int column = 0; column < COLUMN_COUNT; column++) {
        for (int row = 0; row < rowCount; row++) {
          builder
              .getColumn(column)
              .addValue(row == 0 || column == 0 ? createCell(row + column) : null);
        }
      }
      return builder;
    }

    private static void checkCell(Value actual, int column) {
      checkState(createCell(column).equals(actual), "column %s has %s", column, actual);
    }

    private static Value createCell(int number) {
      return Value.of("v" + number);
    }
  }
}
