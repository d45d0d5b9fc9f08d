package dev.fdrepair.repair.spill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import dev.fdrepair.repair.wire.ByteSlice;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each structure returns what it was given, whether it is on the heap, partly there or spilled. */
final class SpillTest {
  private static final int COUNT = 100_000;
  private static final long MAX_EXCESS_BYTES = 4L * SlabPool.MIN_SPILLED_BYTES;

  private final MemoryAccount memory = MemoryAccount.createUnlimited();
  private ScratchDirectory.Space space;

  @BeforeEach
  void openSpace(@TempDir Path directory) {
    space = new ScratchDirectory(new FileSystemDisk(), directory).openSpace();
  }

  @AfterEach
  void verifyAndCloseSpace() {
    space.verifyChecksum();
    space.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000, 1 << 30})
  void longListKeepsItsElements(long budgetBytes) {
    var list = new SpillableLongList(new SlabPool(budgetBytes, memory, space));
    for (int i = 0; i < COUNT; i++) {
      list.add(0);
      list.set(i, -i);
    }

    assertThat(IntStream.range(0, COUNT).filter(i -> list.get(i) != -i)).isEmpty();
    assertThat(memory.getPeakBytes()).isLessThan(budgetBytes + MAX_EXCESS_BYTES);
    list.releaseMemory();
    assertThat(memory.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 30})
  void longListIsFilledConcurrently(long budgetBytes) {
    var list = new SpillableLongList(new SlabPool(budgetBytes, memory, space), COUNT);

    list.fillElements(
        writer -> IntStream.range(0, COUNT).parallel().forEach(i -> writer.setElement(i, -i)));

    assertThat(IntStream.range(0, COUNT).filter(i -> list.get(i) != -i)).isEmpty();
  }

  /** A list of 2^17 elements is full, so its last ones are outside its array. */
  @ParameterizedTest
  @ValueSource(longs = {0, 300_000, 1 << 30})
  void fullLongListIsSortedByItsHighInts(long budgetBytes) {
    int count = 1 << 17;
    var list = new SpillableLongList(new SlabPool(budgetBytes, memory, space));
    IntStream.range(0, count).forEach(i -> list.addInts(i * 7 % count - 1, -i));

    list.sort();

    assertThat(
            IntStream.range(0, count)
                .filter(i -> list.getHighInt(i) != i - 1 || -list.getLowInt(i) * 7 % count != i))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000, 1 << 30})
  void intMapKeepsTheLatestValueOfEachKey(long budgetBytes) {
    var map = new SpillableIntMap(new SlabPool(budgetBytes, memory, space));

    assertThat(IntStream.range(0, COUNT).filter(i -> map.put(2 * i, 0) != SpillableIntMap.ABSENT))
        .isEmpty();
    assertThat(IntStream.range(0, COUNT).filter(i -> map.put(2 * i, i) != 0)).isEmpty();

    assertThat(
            IntStream.range(0, 2 * COUNT)
                .filter(key -> map.get(key) != (key % 2 == 0 ? key / 2 : SpillableIntMap.ABSENT)))
        .isEmpty();
    assertThat(memory.getPeakBytes()).isLessThan(budgetBytes + MAX_EXCESS_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000, 1 << 30})
  void stringListKeepsItsStringsAlsoAfterBeingCleared(long budgetBytes) {
    var list = new SpillableStringList(new SlabPool(budgetBytes, memory, space));
    IntFunction<ByteSlice> strings =
        i -> ByteSlice.of(Value.of(Integer.toString(i).repeat(i % 4)).getBytes());
    for (int run = 0; run < 2; run++) {
      list.clear();
      IntStream.range(0, COUNT).mapToObj(strings).forEach(list::addString);

      assertThat(
              IntStream.range(0, COUNT)
                  .filter(i -> !list.getString(i).hasSameBytes(strings.apply(i))))
          .isEmpty();
    }
    assertThat(memory.getPeakBytes()).isLessThan(budgetBytes + MAX_EXCESS_BYTES);
    list.releaseMemory();
    assertThat(memory.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000, 1 << 30})
  void storeKeepsArraysOfOddLengths(long budgetBytes) {
    var pool = new SlabPool(budgetBytes, memory, space);
    var store = new SpillableStore(pool);
    List<StoredArray> ints = new ArrayList<>();
    List<StoredArray> longs = new ArrayList<>();
    for (int length = 1; length < 500; length++) {
      ints.add(store.storeInts(IntStream.range(0, 500).toArray(), length));
      longs.add(store.storeLongs(LongStream.range(0, 500).toArray(), length));
    }

    assertThat(IntStream.range(0, ints.size()))
        .allMatch(i -> ints.get(i).getInt(i) == i && longs.get(i).getLong(i) == i);
    assertThat(memory.getPeakBytes()).isLessThan(budgetBytes + MAX_EXCESS_BYTES);
    store.releaseArrays();
    pool.discardFreeSlabs();
    assertThat(memory.getReservedBytes()).isZero();
  }
}
