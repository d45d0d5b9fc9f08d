package dev.fdrepair.repair.similarity;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.stream.IntStream;

/** A kind of trait that the correct values of a column may have in common. */
public enum ValueFeature {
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

  private static final int[] CLASSES_BY_BYTE =
      IntStream.range(0, 1 << Byte.SIZE).map(code -> classifyCharacter((byte) code)).toArray();

  /** Returns the code of every trait of this kind in {@code value}. */
  public int[] listTraits(Value value) {
    byte[] bytes = value.getBytes();
    return switch (this) {
      case IDENTITY -> new int[] {value.hashCode()};
      case LENGTH -> new int[] {bytes.length};
      case SHAPE -> new int[] {hashShape(bytes)};
      case POSITION -> listPositions(bytes);
      case BIGRAM -> listNgrams(bytes, 2);
      case TRIGRAM -> listNgrams(bytes, 3);
    };
  }

  private static int[] listPositions(byte[] bytes) {
    int[] codes = new int[Math.min(bytes.length, MAX_POSITION_COUNT)];
    for (int index = 0; index < codes.length; index++) {
      codes[index] = (index << Byte.SIZE) | Byte.toUnsignedInt(bytes[index]);
    }
    return codes;
  }

  /** Zero bytes stand for the positions before and after the value. */
  private static int[] listNgrams(byte[] bytes, int length) {
    int mask = (1 << (length * Byte.SIZE)) - 1;
    int[] codes = new int[bytes.length + 1];
    int window = 0;
    for (int index = 0; index < codes.length; index++) {
      int next = index < bytes.length ? Byte.toUnsignedInt(bytes[index]) : 0;
      window = ((window << Byte.SIZE) | next) & mask;
      codes[index] = window;
    }
    return codes;
  }

  /** Returns the code of the {@link #SHAPE} trait. */
  public static int hashShape(byte[] bytes) {
    long hash = 0;
    int previousClass = 0;
    for (byte character : bytes) {
      int characterClass = CLASSES_BY_BYTE[Byte.toUnsignedInt(character)];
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
