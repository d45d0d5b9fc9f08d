package dev.fdrepair.storage;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.storage.column.InMemorySection;
import dev.fdrepair.storage.delta.DeltaBuilder;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.file.SectionSlice;
import dev.fdrepair.storage.history.HistoryRecord;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads thousands of columns in a JVM whose heap cannot hold the objects of all past reads. */
class WideTableHeapTest {
  private static final int COLUMN_COUNT = 3_500;

  @TempDir Path directory;

  @Test
  void sectionsDoNotRetainTheTablesOfFinishedScopes() throws Exception {
    runInSmallHeap(SectionScan.class);
  }

  @Test
  void openColumnsOfWideDeltasAreCollectedAndReopened() throws Exception {
    runInSmallHeap(DeltaScan.class);
  }

  private void runInSmallHeap(Class<?> mainClass) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Each section is last read by another scope. The hash tables of all scopes have about 50 MB. */
  static final class SectionScan {
    private SectionScan() {}

    public static void main(String[] arguments) throws IOException {
      Path path = Path.of(arguments[0], "column.segment");
      try (var writer = new FramedFile.Writer(new FileSystemDisk(), path, FileKind.SEGMENT)) {
        writer.appendSection(MemorySegment.ofArray(new byte[Long.BYTES]));
        var _ = writer.finishDurably(Empty.getDefaultInstance());
      }
      byte[] content = Files.readAllBytes(path);
      List<SectionSlice> columns =
          Stream.generate(() -> FramedFile.wrap(path, content).openSection(0).readSlice(Long.BYTES))
              .limit(COLUMN_COUNT)
              .toList();
      for (int firstColumn = 0; firstColumn < COLUMN_COUNT; firstColumn++) {
        List<SectionSlice> readColumns = columns.subList(firstColumn, COLUMN_COUNT);
        ReadScope.runVerified(() ->
            readColumns.forEach(column -> verify(column.readLong(0, column.getReads()) == 0)));
      }
    }
  }

  /** Reads each delta twice. The open columns of all deltas have about 100 MB. */
  static final class DeltaScan {
    private DeltaScan() {}

    public static void main(String[] arguments) {
      List<SegmentDelta> deltas = createDeltas();
      for (int round = 0; round < 2; round++) {
        deltas.forEach(delta -> verify(delta.findCells(COLUMN_COUNT - 1) != null));
      }
    }

    private static List<SegmentDelta> createDeltas() {
      var builder = new DeltaBuilder();
      builder.addCell(
          SegmentDelta.HISTORY_COLUMN,
          0,
          new HistoryRecord(StoredRowHistory.getDefaultInstance()).packHistory());
      for (int column = 0; column < COLUMN_COUNT; column++) {
        builder.addCell(column, 0, Value.of("x"));
      }
      DeltaBuilder.EncodedDelta delta = builder.encodeDelta();
      InMemorySection section = InMemorySection.copyOf(delta.section());
      return Stream.generate(() -> new SegmentDelta(delta.reference(), 1, section::openReader))
          .limit(50)
          .toList();
    }
  }
}
