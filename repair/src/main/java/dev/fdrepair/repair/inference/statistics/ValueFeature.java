package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.function.IntPredicate;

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

  /** Whether {@code predicate} holds for the code of every trait of this kind in {@code value}. */
  boolean matchesAllTraits(Value value, IntPredicate predicate) {
    byte[] bytes = value.getBytes();
    return switch (this) {
      case IDENTITY -> predicate.test(value.hashCode());
      case LENGTH -> predicate.test(bytes.length);
      case SHAPE -> predicate.test(hashShape(bytes));
      case POSITION -> matchesAllPositions(bytes, predicate);
      case BIGRAM -> matchesAllNgrams(bytes, 2, predicate);
      case TRIGRAM -> matchesAllNgrams(bytes, 3, predicate);
    };
  }

  private static boolean matchesAllPositions(byte[] bytes, IntPredicate predicate) {
    for (int index = 0; index < Math.min(bytes.length, MAX_POSITION_COUNT); index++) {
      if (!predicate.test((index << Byte.SIZE) | Byte.toUnsignedInt(bytes[index]))) {
        return false;
      }
    }
    return true;
  }

  /** Zero bytes stand for the positions before and after the value. */
  private static boolean matchesAllNgrams(byte[] bytes, int length, IntPredicate predicate) {
    int mask = (1 << (length * Byte.SIZE)) - 1;
    int window = 0;
    for (int index = 0; index <= bytes.length; index++) {
      int next = index < bytes.length ? Byte.toUnsignedInt(bytes[index]) : 0;
      window = ((window << Byte.SIZE) | next) & mask;
      if (!predicate.test(window)) {
        return false;
      }
    }
    return true;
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
