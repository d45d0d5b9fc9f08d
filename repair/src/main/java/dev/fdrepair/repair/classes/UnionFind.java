package dev.fdrepair.repair.classes;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;

/** Disjoint sets of the integers {@code [0, size)}, with union by size and path halving. */
final class UnionFind {
  /** An element's parent, or for a root the negated size of its set. */
  private final int[] parents;

  UnionFind(int size) {
    parents = new int[size];
    Arrays.fill(parents, -1);
  }

  int findRoot(int element) {
    int current = element;
    while (parents[current] >= 0) {
      int grandparent = parents[parents[current]];
      if (grandparent >= 0) {
        parents[current] = grandparent;
      }
      current = parents[current];
    }
    return current;
  }

  /** Returns false if the elements were already in one set. */
  @CanIgnoreReturnValue
  boolean uniteSets(int left, int right) {
    int leftRoot = findRoot(left);
    int rightRoot = findRoot(right);
    if (leftRoot == rightRoot) {
      return false;
    }
    int larger = parents[leftRoot] <= parents[rightRoot] ? leftRoot : rightRoot;
    int smaller = larger == leftRoot ? rightRoot : leftRoot;
    parents[larger] += parents[smaller];
    parents[smaller] = larger;
    return true;
  }
}
