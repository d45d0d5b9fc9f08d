package dev.fdrepair.formats.csv;

import java.util.Arrays;

/**
 * Compares the keys that the lines of one CSV record would have as rows. A line's key is its first
 * field, or its last field if the record's first field has a quote.
 */
final class LineKeys {
  /** A signature is a set of these bits. {@link #OTHER} counts only without {@link #LETTER}. */
  private static final int DIGIT = 1;

  private static final int OTHER = 2;
  private static final int QUOTE = 4;
  private static final int LETTER = 8;

  private final int[] lineCountsBySignature = new int[(DIGIT | OTHER | QUOTE | LETTER) + 1];
  private boolean hasLines;
  private boolean usesLastField;
  private boolean isInKey;
  private int signature;
  private long number;
  private long previousNumber;
  private boolean areConsecutive;

  /** The signature of the one key that is outside the quoted text. */
  private int recordSignature;

  void clear() {
    if (hasLines) {
      Arrays.fill(lineCountsBySignature, 0);
    }
    hasLines = false;
    usesLastField = false;
    areConsecutive = true;
  }

  void startField(boolean isFirstOfLine) {
    isInKey = isFirstOfLine || usesLastField;
    if (isInKey) {
      signature = 0;
      number = 0;
    }
  }

  boolean isInKey() {
    return isInKey;
  }

  void addCharacter(char character) {
    if (!isInKey) {
      return;
    }
    if (character >= '0' && character <= '9') {
      signature |= DIGIT;
      number = 10 * number + character - '0';
    } else if (character == '"') {
      signature |= QUOTE;
      usesLastField |= !hasLines;
    } else {
      signature |= Character.isLetter(character) ? LETTER : OTHER;
    }
  }

  void endLine() {
    if ((signature & LETTER) != 0) {
      signature &= ~OTHER;
    }
    boolean hasDigit = (signature & DIGIT) != 0;
    lineCountsBySignature[signature]++;
    if (!hasLines || usesLastField) {
      recordSignature = signature;
    }
    areConsecutive &= hasDigit && (!hasLines || number == previousNumber + 1);
    previousNumber = number;
    hasLines = true;
  }

  /** Returns the number of other lines whose key has the character classes of the record's key. */
  int getSimilarLineCount() {
    return lineCountsBySignature[recordSignature] - 1;
  }

  /** Whether the record's key has a digit. */
  boolean hasDigit() {
    return (recordSignature & DIGIT) != 0;
  }

  /** Whether the digits of the keys are consecutive numbers. */
  boolean areConsecutive() {
    return areConsecutive;
  }
}
