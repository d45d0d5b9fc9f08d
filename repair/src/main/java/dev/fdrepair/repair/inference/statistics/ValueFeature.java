package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;

/** A kind of trait that the correct values of a column may have in common. */
enum ValueFeature {
  /** The value itself, for a column with a closed set of values. */
  IDENTITY,
  LENGTH,
  /** The sequence of runs of digits, letters of one case and individual other characters. */
  SHAPE,
  /** The character at each of the first positions, for codes and dates. */
  POSITION,
  BIGRAM,
  TRIGRAM;

  private static final int MAX_POSITION_COUNT = 16;

  /** Returns the distinct codes of the traits of this kind that {@code value} has. */
  IntSet extractCodes(Value value) {
    byte[] bytes = value.getBytes();
    return switch (this) {
      case IDENTITY -> IntSet.of(value.hashCode());
      case LENGTH -> IntSet.of(bytes.length);
      case SHAPE -> IntSet.of(hashShape(bytes));
      case POSITION -> extractPositions(bytes);
      case BIGRAM -> extractNgrams(bytes, 2);
      case TRIGRAM -> extractNgrams(bytes, 3);
    };
  }

  private static IntSet extractPositions(byte[] bytes) {
    int[] codes = new int[Math.min(bytes.length, MAX_POSITION_COUNT)];
    Arrays.setAll(codes, index -> (index << Byte.SIZE) | Byte.toUnsignedInt(bytes[index]));
    return new IntArraySet(codes);
  }

  /** Zero bytes stand for the positions before and after the value. */
  private static IntSet extractNgrams(byte[] bytes, int length) {
    IntSet codes = new IntOpenHashSet(bytes.length + 1);
    int mask = (1 << (length * Byte.SIZE)) - 1;
    int window = 0;
    for (int index = 0; index <= bytes.length; index++) {
      int next = index < bytes.length ? Byte.toUnsignedInt(bytes[index]) : 0;
      window = ((window << Byte.SIZE) | next) & mask;
      codes.add(window);
    }
    return codes;
  }

  private static int hashShape(byte[] bytes) {
    long hash = 0;
    int previousClass = 0;
    for (byte character : bytes) {
      int characterClass = classifyCharacter(character);
      if (characterClass != previousClass) {
        hash = Hashes.combineHashes(hash, characterClass);
      }
      previousClass = characterClass;
    }
    return Long.hashCode(hash);
  }

  private static int classifyCharacter(byte character) {
    if (character < 0 || Character.isLowerCase(character)) {
      return 'a';
    }
    if (Character.isUpperCase(character)) {
      return 'A';
    }
    return Character.isDigit(character) ? '0' : character;
  }
}
