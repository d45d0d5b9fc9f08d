package dev.fdrepair.storage.compaction;

import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.segment.SegmentLimits;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactorTest {
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of());
  private static final int SEGMENT_ROW_COUNT = 16;
  private static final int SEGMENT_COUNT = 13;

  @Test
  void manySmallLoadsDoNotRewriteALargerSegment() {
    var limits = new SegmentLimits(4_096, 1 << 20);
    var table =
        new StoreFixture(StoreFixture.SCHEMA, new StorageLimits(limits, limits, 4_096, 1 << 20));
    table.loadRows(
        IntStream.range(0, 1_000).mapToObj(id -> List.of("old" + id, "zip", "city")).toList());
    List<String> initialFiles =
        table.store.getLiveFiles().stream().filter(FileKind.SEGMENT::matchesName).toList();

    for (int id = 0; id < 12; id++) {
      table.loadRows(List.of(List.of("new" + id, "zip", "city")));
    }
    table.store.releaseVersionsBefore(table.store.getVersion());
    table.store.requestCompaction();
    table.scheduler.runTasks();

    assertThat(table.store.getLiveFiles()).containsAll(initialFiles);
    assertThat(table.store.openLive().getBatches()).hasSizeLessThan(8);
    assertThat(table.scanLiveRows()).hasSize(1_012);
  }

  @Test
  void deltasBeyondOneBuilderMoveNoRowsAndStayFew() {
    var table =
        new StoreFixture(
            SCHEMA,
            new StorageLimits(
                new SegmentLimits(4_096, 1 << 24), new SegmentLimits(4_096, 1 << 16), 12, 1 << 20));
    var random = new SplittableRandom(1);
    table.loadRows(
        IntStream.range(0, 2_000)
            .mapToObj(id -> createRow(Integer.toString(id), createText(random), "city"))
            .toList());
    Set<String> loadedNames = table.store.openLive().listBaseRows().keySet();

    for (int id = 0; id < 2_000; id++) {
      table.putCell(Integer.toString(id), 2, "town");
      if (id % 100 == 99) {
        table.scheduler.runTasks();
      }
    }

    assertThat(table.store.openLive().listBaseRows()).containsOnlyKeys(loadedNames);
    var segment = (TableSegment) Iterables.getOnlyElement(table.store.openLive().getBatches());
    assertThat(segment.getDeltaByteCount()).isGreaterThan(1 << 16);
    assertThat(segment.deltas()).hasSizeBetween(2, 6);
    assertThat(table.scanLiveRows()).hasSize(2_000);
  }

  @Test
  void reportsTheSegmentOfAnOldValueThatAHistoryCopies() {
    StoreFixture fixture = loadTable(1 << 20);
    String damagedName = damageCity(fixture, 5);

    writeAndCompact(fixture, 2);

    assertThat(fixture.corruptFiles).containsExactly(damagedName);
  }

  @Test
  void reportsTheSegmentOfARowThatADeltaOverflowMoves() {
    StoreFixture fixture = loadTable(0);
    String damagedName = damageCity(fixture, 5);

    writeAndCompact(fixture, 1);

    assertThat(fixture.corruptFiles).containsExactly(damagedName);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void doesNotVerifyASegmentWithoutChangedRows(int maxBuilderBytes) {
    StoreFixture fixture = loadTable(maxBuilderBytes);
    String damagedName = damageCity(fixture, 0);

    writeAndCompact(fixture, 2);

    assertThat(fixture.corruptFiles).isEmpty();
    assertThat(fixture.store.getMemtableBytes()).isZero();
    assertThat(fixture.store.getLiveFiles()).contains(damagedName);
  }

  @Test
  void halfDeletedSegmentsAreRewrittenOnlyAfterALargePatch() {
    StoreFixture fixture = loadTable(1 << 20);
    Set<String> loadedNames = fixture.store.openLive().listBaseRows().keySet();
    for (int id = 0; id < SEGMENT_COUNT * SEGMENT_ROW_COUNT; id += 2) {
      fixture.store.deleteRow(StoreFixture.createKey(Integer.toString(id)), ++fixture.position, 1);
    }
    fixture.scheduler.runTasks();
    assertThat(fixture.store.openLive().listBaseRows()).containsOnlyKeys(loadedNames);

    fixture.runPass(1, "repaired");
    fixture.scheduler.runTasks();

    assertThat(fixture.store.openLive().listBaseRows().keySet())
        .isNotEmpty()
        .doesNotContainAnyElementsOf(loadedNames);
  }

  private static StoreFixture loadTable(int maxBuilderBytes) {
    var fixture = new StoreFixture(SCHEMA, maxBuilderBytes);
    int rowCount = SEGMENT_COUNT * SEGMENT_ROW_COUNT;
    fixture.loadRows(
        IntStream.range(0, rowCount)
            .mapToObj(id -> createRow(Integer.toString(id), "zip", getCity(id / SEGMENT_ROW_COUNT)))
            .toList());
    assertThat(fixture.scanLiveRows()).hasSize(rowCount);
    return fixture;
  }

  private static String createText(SplittableRandom random) {
    return random.longs(8).mapToObj(Long::toHexString).collect(Collectors.joining());
  }

  private static String getCity(int segmentIndex) {
    return "city%02d".formatted(segmentIndex);
  }

  /** Returns the name of the damaged file. */
  private static String damageCity(StoreFixture fixture, int segmentIndex) {
    byte[] city = Value.of(getCity(segmentIndex)).getBytes();
    String name =
        Iterables.getOnlyElement(
            Maps.filterValues(fixture.disk.contents, bytes -> Bytes.indexOf(bytes, city) >= 0)
                .keySet());
    byte[] content = fixture.disk.contents.get(name);
    content[Bytes.indexOf(content, city)] ^= 1;
    return name;
  }

  /** Writes {@code column} in one row of every segment except the first. */
  private static void writeAndCompact(StoreFixture fixture, int column) {
    for (int index = 1; index < SEGMENT_COUNT; index++) {
      fixture.putCell(Integer.toString(index * SEGMENT_ROW_COUNT), column, "written");
    }
    fixture.scheduler.runTasks();
  }
}
