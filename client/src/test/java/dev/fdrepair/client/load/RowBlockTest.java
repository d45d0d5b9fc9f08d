package dev.fdrepair.client.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.load.proto.AppendBlockRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowBlockTest {
  private static final byte[] TEXT = "0123456789".repeat(30).getBytes(UTF_8);
  private static final int ROW_COUNT = TEXT.length;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cellsOfEveryLengthAndOffsetAreDecoded(boolean compresses) {
    List<String> expectedRows = new ArrayList<>();
    AppendBlockRequest request = createBlock(expectedRows).createRequest(compresses).build();

    assertThat(decodeRows(request)).isEqualTo(expectedRows);
    assertThat(request.getRows().size() < RowBlock.getDecodedSize(request)).isEqualTo(compresses);
  }

  @Test
  void frameThatDiffersFromItsDeclaredSizeIsRefused() {
    AppendBlockRequest request = createBlock(new ArrayList<>()).createRequest(true).build();
    int size = request.getUncompressedSize();

    for (int wrongSize : new int[] {-1, size - 1, size + 1, Integer.MAX_VALUE}) {
      assertThatThrownBy(
              () -> decodeRows(request.toBuilder().setUncompressedSize(wrongSize).build()))
          .hasMessageContaining(Integer.toString(wrongSize));
    }
    assertThatThrownBy(
            () -> decodeRows(request.toBuilder().setRows(ByteString.copyFrom(TEXT)).build()))
        .hasMessageContaining("no zstd frame");
  }

  private static RowBlock createBlock(List<String> addedRows) {
    var block = new RowBlock(0, RowBlock.MAX_ORDINARY_BYTES, /* isPreallocated= */ false);
    for (int row = 0; row < ROW_COUNT; row++) {
      int[] offsets = {0, 0, TEXT.length - row, 0};
      int[] lengths = {row, RowSink.NULL_LENGTH, row, RowSink.KEPT_LENGTH};
      long sourceTag = (long) row << (row % Long.SIZE);
      block.addRow(
          TEXT, offsets, lengths, sourceTag, RowBlock.getMaxEncodedSize(lengths.length, 2 * row));
      addedRows.add(formatRow(TEXT, offsets, lengths, sourceTag));
    }
    return block;
  }

  private static List<String> decodeRows(AppendBlockRequest request) {
    List<String> rows = new ArrayList<>();
    RowBlock.decodeRows(
        request,
        new byte[RowBlock.getDecodedSize(request)],
        4,
        (buffer, offsets, lengths, sourceTag) ->
            rows.add(formatRow(buffer, offsets, lengths, sourceTag)));
    return rows;
  }

  private static String formatRow(byte[] buffer, int[] offsets, int[] lengths, long sourceTag) {
    var text = new StringBuilder().append(sourceTag);
    for (int cell = 0; cell < lengths.length; cell++) {
      text.append(',')
          .append(
              lengths[cell] < 0
                  ? "length " + lengths[cell]
                  : new String(buffer, offsets[cell], lengths[cell], UTF_8));
    }
    return text.toString();
  }
}
