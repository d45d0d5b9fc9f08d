package dev.fdrepair.repair.count;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Any number of singly linked lists in two arrays. Elements are numbered from 0 in the order of
 * their creation, so a parallel array can hold their content. Not thread-safe.
 */
final class LinkedLists {
  static final int END = -1;

  /** Each list's newest element plus 1, so that 0 is an empty list. */
  private int[] heads = IntArrays.EMPTY_ARRAY;

  private final IntArrayList successors = new IntArrayList();

  int getElementCount() {
    return successors.size();
  }

  /** Prepends a new element to {@code list}. */
  void addElement(int list) {
    heads = IntArrays.grow(heads, list + 1);
    successors.add(heads[list] - 1);
    heads[list] = successors.size();
  }

  int getFirst(int list) {
    return list < heads.length ? heads[list] - 1 : END;
  }

  int getNext(int element) {
    return successors.getInt(element);
  }

  void clear() {
    Arrays.fill(heads, 0);
    successors.clear();
  }
}
