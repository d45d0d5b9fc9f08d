package dev.fdrepair.storage.column;

/**
 * A string of 1 to 8 bytes.
 *
 * @param word the bytes in little-endian order, padded with zeros
 */
record Symbol(long word, int length) {
  static final int MAX_LENGTH = Long.BYTES;

  /** Extends a symbol shorter than {@link #MAX_LENGTH}, and truncates the result to that length. */
  Symbol appendSymbol(Symbol suffix) {
    return new Symbol(
        word | (suffix.word << (Byte.SIZE * length)), Math.min(MAX_LENGTH, length + suffix.length));
  }
}
