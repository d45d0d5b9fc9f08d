package dev.fdrepair.storage.history;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.proto.StoredCellStamp;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches one encoded column of {@code StoredRowHistory} cells. It reads each distinct cell once,
 * and only its leading fields. Immutable and thread-safe.
 */
public final class HistoryColumn {
  private static final int MAX_SAMPLED_ROW_COUNT = 64;

  private final ColumnVector cells;
  private final int rowCount;
  private final Supplier<List<BitSet>> rowsByFeature =
      Suppliers.memoize(() -> ReadScope.readVerified(this::readFeatures));

  /** The fields of the same names in {@code StoredRowHistory}. */
  public record Summary(long writePosition, long changePosition, int featureBits) {}

  public HistoryColumn(ColumnVector cells, int rowCount) {
    this.cells = cells;
    this.rowCount = rowCount;
  }

  /** A packed history has no wall-clock times, and yields an empty message. */
  private static StoredRowHistory parseLegacyHistory(Value cell) {
    byte[] bytes = cell.getBytes();
    try {
      return HistoryReader.isPacked(bytes, 0, bytes.length)
          ? StoredRowHistory.getDefaultInstance()
          : StoredRowHistory.parseFrom(bytes);
    } catch (IOException failure) {
      throw createMalformedException(failure);
    }
  }

  static FdRepairException createMalformedException(IOException cause) {
    return new FdRepairException(ErrorCode.CORRUPT_DATA, "a row history is malformed", cause);
  }

  /** Returns the bit of {@code feature} in {@link Summary#featureBits}. */
  public static int getFeatureBit(RowHistory.Feature feature) {
    return 1 << CellRecord.FEATURES.indexOf(feature);
  }

  /** Returns a shared set, which the caller must not modify. */
  public BitSet findRows(RowHistory.Feature feature) {
    return rowsByFeature.get().get(CellRecord.FEATURES.indexOf(feature));
  }

  /**
   * Returns the rows whose summary matches. A NULL cell is a row that was loaded at {@code
   * loadPosition}.
   */
  public BitSet findRows(Predicate<Summary> isMatch, long loadPosition) {
    var matchingCodes = new BitSet();
    matchingCodes.set(
        ColumnVector.NULL_CODE, isMatch.test(new Summary(loadPosition, loadPosition, 0)));
    visitSummaries((summary, code) -> matchingCodes.set(code, isMatch.test(summary)));
    return cells.findRows(matchingCodes, rowCount);
  }

  /** Returns about the size of {@link #findRows(Predicate, long)}, from evenly spaced rows. */
  public long estimateRowCount(Predicate<Summary> isMatch, long loadPosition) {
    int[] codes = new int[Math.min(rowCount, MAX_SAMPLED_ROW_COUNT)];
    Arrays.setAll(codes, i -> cells.getCode((int) ((long) i * rowCount / codes.length)));
    var loadedRow = new Summary(loadPosition, loadPosition, 0);
    long[] matchCount = {0};
    cells.visitValues(
        codes,
        codes.length,
        (index, bytes, offset, length) -> {
          if (isMatch.test(
              codes[index] == ColumnVector.NULL_CODE
                  ? loadedRow
                  : readSummary(bytes, offset, length))) {
            matchCount[0]++;
          }
        });
    return matchCount[0] * rowCount / Math.max(1, codes.length);
  }

  /** Returns the latest edit time in the histories of format version 1, or 0. */
  public long findLatestWallClockEditTime() {
    return IntStream.range(1, cells.getDictionarySize())
        .mapToObj(code -> parseLegacyHistory(requireNonNull(cells.decodeValue(code))))
        .flatMap(history -> history.getStampsList().stream())
        .mapToLong(StoredCellStamp::getEditTimeMillis)
        .max()
        .orElse(0);
  }

  private List<BitSet> readFeatures() {
    List<BitSet> codesByFeature =
        Stream.of(RowHistory.Feature.values()).map(_ -> new BitSet()).toList();
    visitSummaries((summary, code) -> {
      for (int bit = 0; bit < codesByFeature.size(); bit++) {
        codesByFeature.get(bit).set(code, (summary.featureBits() & (1 << bit)) != 0);
      }
    });
    return codesByFeature.stream().map(codes -> cells.findRows(codes, rowCount)).toList();
  }

  private void visitSummaries(ObjIntConsumer<Summary> visitor) {
    cells.visitDictionary(
        (code, bytes, offset, length) -> visitor.accept(readSummary(bytes, offset, length), code));
  }

  /**
   * Returns the length of the part of a cell that is equal in the rows which the same loads have
   * changed alike.
   */
  public static int findSharedLength(byte[] bytes, int offset, int length) {
    try {
      return HistoryReader.findStructureEnd(bytes, offset, length);
    } catch (IOException failure) {
      throw createMalformedException(failure);
    }
  }

  /** Reads the leading fields of a cell that is not NULL. */
  public static Summary readSummary(byte[] bytes, int offset, int length) {
    try {
      var reader = new HistoryReader(bytes, offset, length);
      return new Summary(reader.writePosition, reader.changePosition, reader.featureBits);
    } catch (IOException failure) {
      throw createMalformedException(failure);
    }
  }
}
