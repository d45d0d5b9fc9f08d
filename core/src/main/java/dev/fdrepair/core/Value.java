package dev.fdrepair.core;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The immutable bytes of one non-NULL cell, compared exactly and ordered as unsigned bytes. Java's
 * {@code null} represents NULL.
 */
public final class Value implements Comparable<Value> {
  private final byte[] bytes;
  private int cachedHashCode;

  private Value(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns the UTF-8 encoding of {@code text}. An unpaired surrogate is INVALID_INPUT. */
  public static Value of(String text) {
    return new Value(
        UnicodeText.checkEncodable(text, "a key or value").getBytes(StandardCharsets.UTF_8));
  }

  /** Like {@link #of}, but maps {@code null} to NULL. */
  public static @Nullable Value ofNullable(@Nullable String text) {
    return text == null ? null : of(text);
  }

  /** Takes ownership of {@code bytes}; the caller must not modify the array afterwards. */
  public static Value wrap(byte[] bytes) {
    return new Value(bytes);
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getLength() {
    return bytes.length;
  }

  @Override
  public int compareTo(Value other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof Value value && Arrays.equals(bytes, value.bytes));
  }

  @Override
  public int hashCode() {
    int hashCode = cachedHashCode;
    if (hashCode == 0) {
      hashCode = (int) Hashes.hashStable(bytes, 0, bytes.length);
      cachedHashCode = hashCode;
    }
    return hashCode;
  }

  /** Returns the cell's text. It is personal data and must not reach a server log or a metric. */
  @Override
  public String toString() {
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
