package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Flips bits in the files of a running node, under writes, loads, passes, undos and compactions.
 * Every response, every rewrite log and the rows of the other replicas must equal a model.
 */
class LiveCorruptionTest {
  private static final int POSITION_COUNT = Integer.getInteger("corruption.positionCount", 10);
  private static final long FIRST_SEED = Long.getLong("corruption.seed", 1);
  private static final int POSITIONS_PER_CLUSTER = 5;
  private static final int NODE_COUNT = 3;
  private static final int ROW_COUNT = 2_400;
  private ClusterFixture fixture;
  private CorruptionWorkload workload;
  private SplittableRandom random;

  static IntStream listClusters() {
    return IntStream.range(0, Math.ceilDiv(POSITION_COUNT, POSITIONS_PER_CLUSTER));
  }

  @ParameterizedTest
  @MethodSource("listClusters")
  void flippedBitNeverLeavesItsReplica(int clusterIndex) {
    long seed = FIRST_SEED + clusterIndex;
    random = new SplittableRandom(seed);
    List<String> loggedErrors = new ArrayList<>();
    try (var newFixture = new ClusterFixture(seed, NODE_COUNT);
        var _ = new ErrorLogCollector(loggedErrors)) {
      fixture = newFixture;
      workload = new CorruptionWorkload(fixture.client, random);
      workload.createTables();
      for (int position = 0; position < POSITIONS_PER_CLUSTER; position++) {
        runWithFlippedBit(random.nextInt(NODE_COUNT));
      }
    }
    assertThat(workload.getPlans()).contains("full", "broadcast", "indexed");
    assertThat(loggedErrors).noneMatch(error -> error.contains("unmapped"));
  }

  @Test
  void conditionalLoadOutlastsADamagedLeader() {
    try (var cluster = new ClusterFixture(1, NODE_COUNT)) {
      List<String> columns = List.of("id", "version");
      cluster.loadRows(columns, createVersions(1));
      cluster.simulation.runFor(Duration.ofSeconds(7));
      SimulatedDisk disk = cluster.cluster.getDisk(0);
      for (Path file : disk.listFiles()) {
        if (FileKind.SEGMENT.matchesName(file.toString())) {
          disk.flipBit(file, 1_000);
        }
      }

      var _ =
          cluster
              .client
              .getLoader()
              .loadRows(
                  LoadRequest.of(TABLE, List.of("id"), List.of()).withIfNewerColumn("version"),
                  new ListRowSource(columns, createVersions(2)),
                  _ -> {});

      assertThat(cluster.client.openTable(TABLE).count(Filter.equalTo("version", "2")))
          .isEqualTo(ROW_COUNT);
    }
  }

  /** The damaged time reaches all workers as the reason for an abort. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void damagedValueThatFailsOtherWorkersCostsOneAttempt(int nodeId) {
    try (var cluster = new ClusterFixture(1, NODE_COUNT)) {
      String day = "2026-01-05";
      cluster.loadRows(
          List.of("id", "zip", "city", "day"),
          IntStream.range(0, 300)
              .mapToObj(id -> List.of("row" + id, "zip" + id / 5, "city" + id / 5, day))
              .toList());
      cluster.admin.setRules(TABLE, "zip -> city\nprefer latest day for city");
      cluster.simulation.runFor(Duration.ofSeconds(7));
      PassOptions options = PassOptions.newBuilder().setFull(true).build();
      assertThat(cluster.passes.repairTable(TABLE, options).getAttemptCount()).isOne();
      SimulatedDisk disk = cluster.cluster.getDisk(nodeId);
      for (Path file : disk.listFiles()) {
        int offset = Bytes.indexOf(disk.mount().readFile(file), day.getBytes(UTF_8));
        if (offset >= 0 && FileKind.SEGMENT.matchesName(file.toString())) {
          disk.flipBit(file, (long) Byte.SIZE * offset + 6);
        }
      }

      Pass pass = cluster.passes.repairTable(TABLE, options);

      assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
      assertThat(pass.getAttemptCount()).isEqualTo(2);
    }
  }

  @Test
  void damagedScratchFileCostsOneAttempt() {
    try (var cluster = new ClusterFixture(1, 1)) {
      cluster.cluster.setJobMemoryBytes(1 << 17);
      cluster.cluster.getProcess(0).kill();
      cluster.cluster.startNode(0);
      cluster.cluster.awaitReady();
      cluster.loadRows(
          List.of("id", "zip", "city"),
          IntStream.range(0, 30_000)
              .mapToObj(id ->
                  List.of(
                      "row" + id, "zip" + id / 10, "city" + id / 10 + (id % 100 == 0 ? "x" : "")))
              .toList());
      cluster.admin.setRules(TABLE, "zip -> city");
      cluster.awaitRetainedIndex();
      cluster.cluster.getDisk(0).damageNextScratchFile();

      Pass pass = cluster.passes.repairTable(TABLE, PassOptions.newBuilder().setFull(true).build());

      assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
      assertThat(pass.getAttemptCount()).isEqualTo(2);
    }
  }

  private static List<List<String>> createVersions(int version) {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(id -> List.of(Integer.toString(id), Integer.toString(version)))
        .toList();
  }

  /** The first step has every section verified once, which alone would not find later damage. */
  private void runWithFlippedBit(int nodeId) {
    fixture.awaitRetainedIndex();
    workload.runSteps(1);
    fixture.simulation.schedule(
        Duration.ofMillis(random.nextInt(300)), () -> flipBit(fixture.cluster.getDisk(nodeId)));
    workload.runSteps(CorruptionWorkload.STEPS_PER_COMPACTION);
    fixture.cluster.awaitReady();
    fixture.cluster.getProcess(nodeId).kill();
    workload.checkRows();
    IntStream.range(0, NODE_COUNT).filter(other -> other != nodeId).forEach(this::verifyFiles);

    fixture.cluster.replaceDisk(nodeId, fixture.simulation.createDisk());
    fixture.cluster.startNode(nodeId);
    fixture.cluster.awaitReady();
  }

  /** Most files are small and obsolete, so half of the positions are drawn from the segments. */
  private void flipBit(SimulatedDisk disk) {
    boolean selectsSegment = random.nextBoolean();
    List<Path> files =
        disk.listFiles().stream()
            .filter(file -> !selectsSegment || FileKind.SEGMENT.matchesName(file.toString()))
            .toList();
    long bitIndex =
        random.nextLong(Byte.SIZE * files.stream().mapToLong(disk.mount()::getFileSize).sum());
    for (Path file : files) {
      long bitCount = Byte.SIZE * disk.mount().getFileSize(file);
      if (bitIndex >= 0 && bitIndex < bitCount) {
        disk.flipBit(file, bitIndex);
      }
      bitIndex -= bitCount;
    }
  }

  private void verifyFiles(int nodeId) {
    SimulatedDisk disk = fixture.cluster.getDisk(nodeId);
    disk.listFiles().stream()
        .filter(file ->
            Stream.of(FileKind.values()).anyMatch(kind -> kind.matchesName(file.toString())))
        .forEach(file -> TableFiles.verifyFile(disk.mount(), file));
  }
}
