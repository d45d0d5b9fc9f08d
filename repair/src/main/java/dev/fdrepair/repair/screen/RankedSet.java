package dev.fdrepair.repair.screen;

/** An immutable set of non-negative integers that knows each member's position in sorted order. */
final class RankedSet {
  private final long[] words;
  private final int[] membersBeforeWord;

  /** Takes ownership of a bitmap of the members. */
  RankedSet(long[] bitmap) {
    words = bitmap;
    membersBeforeWord = new int[words.length + 1];
    for (int i = 0; i < words.length; i++) {
      membersBeforeWord[i + 1] = membersBeforeWord[i] + Long.bitCount(words[i]);
    }
  }

  boolean contains(int number) {
    int wordIndex = number / Long.SIZE;
    return wordIndex < words.length && (words[wordIndex] & (1L << number)) != 0;
  }

  /** Returns the number of members below {@code member}. */
  int getRank(int member) {
    int wordIndex = member / Long.SIZE;
    return membersBeforeWord[wordIndex] + Long.bitCount(words[wordIndex] & ((1L << member) - 1));
  }

  /** Returns the members in ascending order. */
  int[] listMembers() {
    int[] members = new int[membersBeforeWord[words.length]];
    int rank = 0;
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        members[rank++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
    }
    return members;
  }
}
