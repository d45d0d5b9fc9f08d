package dev.fdrepair.storage;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.fdrepair.core.Schema;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class OverflowLimitTest {
  private static final Path DIRECTORY = Path.of("/shard");
  private static final Schema SCHEMA = Schema.of(List.of("id", "note"), List.of("id"), List.of());

  @Test
  void scanOnAFullDiskMergesAnUpsertThatExceedsTheMemory() {
    try (var simulation = new Simulation(1)) {
      SimulatedDisk disk = simulation.createDisk();
      disk.mount().createDirectories(DIRECTORY);
      var limits = new SegmentLimits(1_000, 8 << 10);
      var files =
          new TableFiles(
              simulation.startProcess(0, disk).getEnvironment(),
              DIRECTORY,
              SCHEMA,
              new StorageLimits(limits, limits, 100, 1 << 14));
      LayerStack layers =
          LayerStack.EMPTY.withOverlay(writeLoad(files, 1)).withOverlay(writeLoad(files, 2));

      disk.setCapacityBytes(disk.getUsedBytes() + (60 << 20));

      expectFailure(
          "reserved for the Raft logs",
          () -> assertThatCode(() -> layers.mergeLayers(files)).doesNotThrowAnyException());
    }
  }

  private static Load writeLoad(TableFiles files, int position) {
    var options = new LoadOptions(List.of(0, 1), DuplicatePolicy.ERROR, OptionalInt.empty());
    try (var writer = new LoadWriter(files, options, _ -> {})) {
      for (int row = 100; row < 500; row++) {
        byte[] cells = (row + Integer.toString(position).repeat(1_000)).getBytes(UTF_8);
        writer.addRow(cells, new int[] {0, 0}, new int[] {3, cells.length}, row);
      }
      return new SegmentListReader(files)
          .readList(writer.finish().fileName(), new WriteStamp(position, position));
    }
  }
}
