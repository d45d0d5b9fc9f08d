package dev.fdrepair.repair.screen;

import java.util.List;
import java.util.stream.IntStream;

/** The tuples that one screen compares: those of {@code sources} whose keys are in the slice. */
record ScreenInput(Projection projection, Sources sources, KeySlice slice) {
  static List<ScreenInput> createSlices(Projection projection, Sources sources, int sliceCount) {
    return IntStream.range(0, sliceCount)
        .mapToObj(index -> new ScreenInput(projection, sources, new KeySlice(index, sliceCount)))
        .toList();
  }
}
