package dev.fdrepair.bench.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteHistoryTest {
  private static final long ROW_ID = 7;

  private final WriteHistory history = new WriteHistory(100);

  @Test
  void writeThatALaterAcknowledgedWriteReplacedCannotBeFinal() {
    long first = history.beginWrite(ROW_ID);
    history.acknowledgeWrite(ROW_ID, first);
    long second = history.beginWrite(ROW_ID);
    assertThat(history.isPossibleFinalWrite(ROW_ID, first)).isTrue();

    history.acknowledgeWrite(ROW_ID, second);

    assertThat(history.isPossibleFinalWrite(ROW_ID, first)).isFalse();
    assertThat(history.isPossibleFinalWrite(ROW_ID, second)).isTrue();
  }

  @Test
  void eitherOfTwoConcurrentWritesCanBeFinal() {
    long first = history.beginWrite(ROW_ID);
    long second = history.beginWrite(ROW_ID);
    history.acknowledgeWrite(ROW_ID, first);
    history.acknowledgeWrite(ROW_ID, second);

    assertThat(history.isPossibleFinalWrite(ROW_ID, first)).isTrue();
    assertThat(history.isPossibleFinalWrite(ROW_ID, second)).isTrue();
  }

  @Test
  void writeOfAnotherRowOrAnotherRunCannotBeFinal() {
    long otherRowWrite = history.beginWrite(ROW_ID + 1);

    assertThat(history.isPossibleFinalWrite(ROW_ID, otherRowWrite)).isFalse();
    assertThat(history.isPossibleFinalWrite(ROW_ID, 99)).isFalse();
  }
}
