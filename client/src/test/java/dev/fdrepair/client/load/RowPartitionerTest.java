package dev.fdrepair.client.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.load.proto.LoadPlan;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowPartitionerTest {
  private final RowPartitioner partitioner = createPartitioner();

  @Test
  void invalidByteIsFoundAtEveryOffsetOfACellAndIgnoredOutside() {
    for (int length = 1; length < 30; length++) {
      int[] offsets = {length + 4, 3};
      int[] lengths = {1, length};
      for (int invalidOffset = 0; invalidOffset < length + 8; invalidOffset++) {
        byte[] buffer = new byte[length + 8];
        Arrays.fill(buffer, (byte) 'a');
        buffer[invalidOffset] = (byte) 0xFF;
        boolean isInValue = invalidOffset >= 3 && invalidOffset < length + 3;

        if (isInValue || invalidOffset == offsets[0]) {
          assertThatThrownBy(() -> partitioner.checkRow(buffer, offsets, lengths))
              .hasMessage("the cell \"%s\" is not valid UTF-8", isInValue ? "value" : "id");
        } else {
          assertThat(partitioner.checkRow(buffer, offsets, lengths)).isEqualTo(length + 1);
        }
      }
    }
  }

  private static RowPartitioner createPartitioner() {
    LoadPlan.Builder plan = LoadPlan.newBuilder().addAllColumns(List.of(0, 1));
    plan.getSchemaBuilder()
        .addAllColumnNames(List.of("id", "value"))
        .addKeyColumns(0)
        .addPartitionColumns(0);
    return new RowPartitioner(plan.build(), /* shardCount= */ 1);
  }
}
