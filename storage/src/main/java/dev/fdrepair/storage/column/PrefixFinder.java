package dev.fdrepair.storage.column;

/** Tells which leading part of a cell many other cells of its column have too. */
@FunctionalInterface
public interface PrefixFinder {
  /** Returns a number from 0 to {@code length}. */
  int findPrefixLength(byte[] bytes, int offset, int length);
}
