package dev.fdrepair.storage;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.fdrepair.core.Schema;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.load.LoadWriter;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.SegmentListReader;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverflowLimitTest {
  private static final Path DIRECTORY = Path.of("/shard");
  private static final Schema SCHEMA = Schema.of(List.of("id", "note"), List.of("id"), List.of());

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk disk = simulation.createDisk();

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void scanOnAFullDiskMergesAnUpsertThatExceedsTheMemory() {
    TableFiles files = createFiles(8 << 10);
    LayerStack layers = writeUpsert(files, 400);

    fillDisk();

    expectFailure(
        "reserved for the Raft logs",
        () -> assertThatCode(() -> layers.mergeLayers(files)).doesNotThrowAnyException());
  }

  /** The limit is 25 builders, or 1,300 KiB, of which each upsert takes three quarters. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void limitCountsOnlyTheEncodedBytesOfReachableMerges(int upsertCount) {
    TableFiles files = createFiles(52 << 10);
    Deque<LayerStack> stacks = new ArrayDeque<>();
    for (int index = 0; index < upsertCount; index++) {
      stacks.add(writeUpsert(files, 900));
    }

    fillDisk();

    while (!stacks.isEmpty()) {
      assertThat(
              stacks.remove().mergeLayers(files).segments().stream()
                  .mapToInt(TableSegment::getLiveRowCount)
                  .sum())
          .isEqualTo(900);
    }
  }

  private TableFiles createFiles(int builderBytes) {
    disk.mount().createDirectories(DIRECTORY);
    var limits = new SegmentLimits(1_000, builderBytes);
    return new TableFiles(
        simulation.startProcess(0, disk).getEnvironment(),
        DIRECTORY,
        SCHEMA,
        new StorageLimits(limits, limits, 100, 1 << 14));
  }

  private void fillDisk() {
    disk.setCapacityBytes(disk.getUsedBytes() + (60 << 20));
  }

  private static LayerStack writeUpsert(TableFiles files, int rowCount) {
    return LayerStack.EMPTY
        .withOverlay(writeLoad(files, 1, rowCount))
        .withOverlay(writeLoad(files, 2, rowCount));
  }

  private static Load writeLoad(TableFiles files, int position, int rowCount) {
    var options = new LoadOptions(List.of(0, 1), DuplicatePolicy.ERROR, OptionalInt.empty());
    try (var writer = new LoadWriter(files, options, _ -> {})) {
      for (int row = 100; row < 100 + rowCount; row++) {
        byte[] cells = (row + Integer.toString(position).repeat(1_000)).getBytes(UTF_8);
        writer.addRow(cells, new int[] {0, 0}, new int[] {3, cells.length}, row);
      }
      return new SegmentListReader(files)
          .readList(writer.finish().fileName(), new WriteStamp(position, position));
    }
  }
}
