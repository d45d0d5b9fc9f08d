package dev.fdrepair.storage.column;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnEncodingTest {

  private final SectionBuffer section = new SectionBuffer();
  private final ColumnBuilder builder = new ColumnBuilder();
  private final CodedColumn codedColumn = new CodedColumn();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void codesNumberValuesInOrderOfFirstOccurrence() {
    EncodedColumn column =
        encodeColumn(Stream.of("b", null, "", "b", "a").map(Value::ofNullable).toList());

    assertThat(IntStream.range(0, 5).map(column::getCode)).containsExactly(1, 0, 2, 1, 3);
    assertThat(column.decodeValue(2)).isEqualTo(Value.of(""));
  }

  @Test
  void reusedBuilderTakesCellsOfAnyLength() {
    for (int segment = 0; segment < 20; segment++) {
      List<Value> values =
          random
              .ints(random.nextInt(2_000, 3_000))
              .mapToObj(seed -> generateValue(seed, seed % 500 == 0 ? 30_000 : 40, 26))
              .toList();
      EncodedColumn column = encodeColumn(values);

      assertThat(IntStream.range(0, values.size()).mapToObj(column::getValue).toList())
          .isEqualTo(values);
    }
  }

  @ParameterizedTest
  @CsvSource({"12, 10", "40, 256", "3000, 4"})
  void runsOfCodesAreDecodedAtAnyOffset(int maxLength, int alphabetSize) {
    EncodedColumn column =
        encodeColumn(
            IntStream.range(0, 2_000)
                .mapToObj(seed -> generateValue(seed, maxLength, alphabetSize))
                .toList());
    int size = column.getDictionarySize();
    int[] codes =
        random
            .ints(300, 0, size)
            .flatMap(first -> IntStream.range(first, Math.min(size, first + random.nextInt(150))))
            .toArray();
    var visited = new Value[codes.length];

    column.visitValues(
        codes,
        codes.length,
        (index, bytes, offset, length) ->
            visited[index] = Value.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));

    assertThat(Arrays.asList(visited))
        .isEqualTo(
            IntStream.of(codes)
                .mapToObj(code -> code == 0 ? Value.of("") : column.decodeValue(code))
                .toList());
  }

  @Test
  void packedIntegersRoundTripAtEveryBitWidth() {
    for (int bitWidth = 0; bitWidth < Integer.SIZE; bitWidth++) {
      int[] values = random.longs(131, 0, 1L << bitWidth).mapToInt(value -> (int) value).toArray();
      section.clear();
      PackedInts.writeValues(values, values.length, section);
      int[] actual = new int[values.length - 4];
      new PackedInts(openSection()).readRange(4, actual.length, actual);

      assertThat(actual).isEqualTo(Arrays.copyOfRange(values, 4, values.length));
    }
  }

  @ParameterizedTest(name = "{0} rows, {1} values of up to {2} bytes from an alphabet of {3}")
  @CsvSource({
    "1, 1, 1, 1",
    "64, 9000, 9, 4",
    "5000, 3, 4, 256",
    "5000, 300, 30, 2",
    "5000, 5000, 12, 10",
    "5000, 90000, 40, 256",
    "5000, 90000, 9, 40",
    "1000, 90000, 400, 3",
    "40, 40, 100000, 3"
  })
  void randomColumnRoundTrips(int rowCount, int valueCount, int maxLength, int alphabetSize) {
    for (int segment = 0; segment < 3; segment++) {
      List<Value> values =
          random
              .ints(rowCount, 0, valueCount)
              .mapToObj(seed ->
                  random.nextInt(50) == 0 ? null : generateValue(seed, maxLength, alphabetSize))
              .toList();
      EncodedColumn column = encodeColumn(values);

      assertThat(IntStream.range(0, rowCount).mapToObj(column::getValue).toList())
          .isEqualTo(values);
      assertThat(column.getDictionarySize() - 1L)
          .isEqualTo(values.stream().filter(Objects::nonNull).distinct().count());
      checkBulkReads(column, values, random.nextInt(rowCount));
      checkPrefixedColumn(values);
    }
  }

  @Test
  void decoderOfLongEntriesBuffersLittleMoreThanOne() {
    int entryBytes = 300_000;
    EncodedColumn column =
        encodeColumn(
            IntStream.range(0, 64)
                .mapToObj(row -> Value.of("%06d".formatted(row).repeat(entryBytes / 6)))
                .toList());
    int[] codes = IntStream.range(0, column.getDictionarySize()).toArray();

    column.visitValues(
        codes,
        codes.length,
        (_, bytes, _, _) -> assertThat(bytes.length).isLessThan(3 * entryBytes));
  }

  @Test
  void uniqueTenDigitIdentifiersTakeUnderEightBytesPerRow() {
    int rowCount = 50_000;
    encodeColumn(
        random
            .longs(rowCount, 1_000_000_000L, 10_000_000_000L)
            .mapToObj(id -> Value.of("P" + id))
            .toList());

    assertThat(section.getContent().byteSize()).isLessThan(8L * rowCount);
  }

  /**
   * Encodes the cells that {@link #encodeColumn} has coded again, with prefixes of many lengths.
   */
  private void checkPrefixedColumn(List<Value> values) {
    section.clear();
    codedColumn.writePrefixedColumn(
        (_, _, length) -> length % 3 * length / 2, Compression.SYMBOL_TABLE, section);
    var column = new EncodedColumn(openSection(), values.size());
    int[] rows = IntStream.range(0, values.size()).toArray();
    var columns = new EncodedColumn[rows.length];
    Arrays.fill(columns, column);

    assertThat(Arrays.stream(rows).mapToObj(column::getValue).toList()).isEqualTo(values);
    assertThat(Arrays.asList(EncodedColumn.readCells(columns, rows))).isEqualTo(values);
    assertThat(values)
        .allMatch(value -> value == null || value.getLength() <= column.getMaxCellBytes());
    checkBulkReads(column, values, random.nextInt(rows.length));
  }

  private static void checkBulkReads(EncodedColumn column, List<Value> values, int firstRow) {
    int[] codes = new int[values.size() - firstRow];
    var visited = new Value[codes.length];
    column.readCodes(firstRow, codes.length, codes);
    column.visitValues(
        codes,
        codes.length,
        (index, bytes, offset, length) ->
            visited[index] = Value.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));

    assertThat(codes)
        .isEqualTo(IntStream.range(firstRow, values.size()).map(column::getCode).toArray());
    assertThat(visited)
        .isEqualTo(
            values.stream()
                .skip(firstRow)
                .map(value -> value == null ? Value.of("") : value)
                .toArray(Value[]::new));
  }

  /** Draws bytes from 0xFF upwards, so that the escape code and zero padding occur as data. */
  private static Value generateValue(int seed, int maxLength, int alphabetSize) {
    var generator = new SplittableRandom(seed);
    byte[] bytes = new byte[generator.nextInt(maxLength + 1)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (generator.nextInt(generator.nextInt(200) == 0 ? 256 : alphabetSize) - 1);
    }
    return Value.wrap(bytes);
  }

  private EncodedColumn encodeColumn(List<Value> values) {
    builder.clear();
    section.clear();
    values.forEach(builder::addValue);
    codedColumn.codeCells(builder);
    codedColumn.writeColumn(Compression.SYMBOL_TABLE, section);
    return new EncodedColumn(openSection(), values.size());
  }

  private SectionReader openSection() {
    return new SectionReader(Path.of("column"), section.getContent());
  }
}
