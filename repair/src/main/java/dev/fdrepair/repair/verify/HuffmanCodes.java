package dev.fdrepair.repair.verify;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Builds length-limited prefix codes. The result is a function of the arguments. */
final class HuffmanCodes {
  private HuffmanCodes() {}

  /**
   * Returns a {@linkplain Bits chunk} of 1 to {@code maxBitCount} bits for each symbol with a
   * positive count, and 0 for the others. At least one count must be positive.
   */
  static int[] buildCodes(int[] counts, int maxBitCount) {
    int[] symbols = IntStream.range(0, counts.length).filter(i -> counts[i] > 0).toArray();
    IntArrays.mergeSort(symbols, (left, right) -> Integer.compare(counts[left], counts[right]));
    int[] depths;
    int minWeight = 1 + (Arrays.stream(counts).sum() >>> maxBitCount);
    do {
      int[] weights = new int[symbols.length];
      for (int i = 0; i < symbols.length; i++) {
        weights[i] = Math.max(minWeight, counts[symbols[i]]);
      }
      depths = computeDepths(weights);
      minWeight *= 2;
    } while (depths[0] > maxBitCount);

    int[] codes = new int[counts.length];
    int leftAlignedCode = 0;
    for (int i = symbols.length - 1; i >= 0; i--) {
      int bitCount = Math.max(1, depths[i]);
      codes[symbols[i]] = (int) Bits.createChunk(Integer.reverse(leftAlignedCode), bitCount);
      leftAlignedCode += 1 << (Integer.SIZE - bitCount);
    }
    return codes;
  }

  /** Returns the depths of a Huffman tree's nodes, descending, from ascending leaf weights. */
  private static int[] computeDepths(int[] leafWeights) {
    int leafCount = leafWeights.length;
    int[] weights = Arrays.copyOf(leafWeights, 2 * leafCount - 1);
    int[] parents = new int[weights.length];
    int nextLeaf = 0;
    int nextInnerNode = leafCount;
    for (int node = leafCount; node < weights.length; node++) {
      for (int i = 0; i < 2; i++) {
        boolean isLeafLighter =
            nextLeaf < leafCount
                && (nextInnerNode == node || weights[nextLeaf] <= weights[nextInnerNode]);
        int child = isLeafLighter ? nextLeaf++ : nextInnerNode++;
        weights[node] += weights[child];
        parents[child] = node;
      }
    }
    int[] depths = new int[weights.length];
    for (int node = weights.length - 2; node >= 0; node--) {
      depths[node] = depths[parents[node]] + 1;
    }
    return depths;
  }
}
