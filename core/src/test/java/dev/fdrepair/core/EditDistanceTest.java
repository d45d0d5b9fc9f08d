package dev.fdrepair.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EditDistanceTest {
  @Test
  void agreesWithTheFullMatrixUpToTheLimit() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] left = drawText(random);
      byte[] right = drawText(random);
      int limit = random.nextInt(8);
      assertThat(EditDistance.computeDistance(left, right, limit))
          .isEqualTo(Math.min(limit + 1, computeFullDistance(left, right)));
    }
  }

  private static byte[] drawText(SplittableRandom random) {
    byte[] text = new byte[random.nextInt(10)];
    for (int index = 0; index < text.length; index++) {
      text[index] = (byte) random.nextInt(3);
    }
    return text;
  }

  private static int computeFullDistance(byte[] left, byte[] right) {
    int[][] distances = new int[left.length + 1][right.length + 1];
    for (int i = 0; i <= left.length; i++) {
      for (int j = 0; j <= right.length; j++) {
        if (i == 0 || j == 0) {
          distances[i][j] = i + j;
        } else {
          int substitution = distances[i - 1][j - 1] + (left[i - 1] == right[j - 1] ? 0 : 1);
          distances[i][j] =
              Math.min(substitution, Math.min(distances[i - 1][j], distances[i][j - 1]) + 1);
        }
      }
    }
    return distances[left.length][right.length];
  }
}
