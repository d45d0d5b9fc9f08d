package dev.fdrepair.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fdrepair.cli.file.proto.ReadReport;
import dev.fdrepair.cli.file.proto.SampledKey;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.core.ColumnMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Reports a sample of the keys whose notation no sampled stored key has, for {@link
 * KeySpellingCheck}. It keeps the keys with the lowest hashes of each notation, so that neither new
 * keys at the start of a file nor a frequent notation hide the others. Thread-safe.
 */
final class UnusualKeySampler extends ForwardingRows {
  private static final int MAX_SHAPE_COUNT = 64;
  private static final int KEYS_PER_SHAPE = 64;
  private static final int MAX_KEY_BYTES = 500;

  private final List<KeyColumn> keyColumns;
  private final Map<Long, ShapeSample> samplesByShape = new ConcurrentHashMap<>();

  /** {@code usualCells} has one cell of the input for each shape of {@code spellings}. */
  private record KeyColumn(
      String name, int index, KeySpellings spellings, AtomicReferenceArray<String> usualCells) {
    KeyColumn(String name, int index, KeySpellings spellings) {
      this(name, index, spellings, new AtomicReferenceArray<>(spellings.getShapeCount()));
    }

    /**
     * Returns the cell's shape, or 0 if it is usual. No UTC offset is usual, because a zone has
     * several.
     */
    long classifyCell(byte[] buffer, int offset, int length) {
      long shape = KeySpellings.computeShape(buffer, offset, length);
      int shapeIndex = spellings.findShapeIndex(shape);
      if (shapeIndex < 0 || KeySpellings.findZoneOffset(buffer, offset, length) < offset + length) {
        return shape;
      }
      if (usualCells.get(shapeIndex) == null) {
        usualCells.set(shapeIndex, new String(buffer, offset, length, UTF_8));
      }
      return 0;
    }

    void reportUsualCells(ReadReport.Builder report) {
      for (int shapeIndex = 0; shapeIndex < usualCells.length(); shapeIndex++) {
        String cell = usualCells.get(shapeIndex);
        if (cell != null) {
          report.addUsualCells(SampledKey.newBuilder().putCells(name, cell));
        }
      }
    }
  }

  private UnusualKeySampler(RowSource source, List<KeyColumn> keyColumns) {
    super(source);
    this.keyColumns = keyColumns;
  }

  static RowSource wrapSource(RowSource source, Map<String, List<String>> storedValuesByKeyColumn) {
    var matcher = new ColumnMatcher(source.getColumnNames());
    List<KeyColumn> keyColumns = new ArrayList<>();
    storedValuesByKeyColumn.forEach((name, values) ->
        matcher
            .findMatches(name)
            .forEach(
                index -> keyColumns.add(new KeyColumn(name, index, new KeySpellings(values)))));
    return keyColumns.stream().anyMatch(column -> column.spellings.hasExamples())
        ? new UnusualKeySampler(source, keyColumns)
        : source;
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    source.readSplit(
        split,
        (buffer, offsets, lengths, position) -> {
          sampleRow(buffer, offsets, lengths, split, position);
          sink.addRow(buffer, offsets, lengths, position);
        });
  }

  @Override
  public ByteString finishReading() {
    ReadReport.Builder report = ReportingRows.parseReport(source.finishReading()).toBuilder();
    new TreeMap<>(samplesByShape)
        .values()
        .forEach(sample -> report.addAllUnusualKeys(sample.listKeys()));
    keyColumns.forEach(column -> column.reportUsualCells(report));
    return report.build().toByteString();
  }

  private void sampleRow(byte[] buffer, int[] offsets, int[] lengths, int split, long position) {
    long unusualShape = 0;
    int keyBytes = 0;
    for (KeyColumn column : keyColumns) {
      keyBytes += lengths[column.index];
      if (lengths[column.index] == RowSink.NULL_LENGTH || keyBytes > MAX_KEY_BYTES) {
        return;
      }
      if (column.spellings.hasExamples()) {
        unusualShape =
            31 * unusualShape
                + column.classifyCell(buffer, offsets[column.index], lengths[column.index]);
      }
    }
    if (unusualShape == 0
        || (samplesByShape.size() >= MAX_SHAPE_COUNT
            && !samplesByShape.containsKey(unusualShape))) {
      return;
    }
    long hash = Partitioner.INITIAL_HASH;
    for (KeyColumn column : keyColumns) {
      hash = Partitioner.addCell(hash, buffer, offsets[column.index], lengths[column.index]);
    }
    ShapeSample sample = samplesByShape.computeIfAbsent(unusualShape, _ -> new ShapeSample());
    if (hash < sample.hashLimit) {
      SampledKey.Builder key =
          SampledKey.newBuilder().setLocation(describePosition(split, position));
      keyColumns.forEach(column ->
          key.putCells(
              column.name,
              new String(buffer, offsets[column.index], lengths[column.index], UTF_8)));
      sample.addKey(hash, key.build());
    }
  }

  private static final class ShapeSample {
    private final NavigableMap<Long, SampledKey> keysByHash = new TreeMap<>();
    private volatile long hashLimit = Long.MAX_VALUE;

    synchronized void addKey(long hash, SampledKey key) {
      keysByHash.putIfAbsent(hash, key);
      if (keysByHash.size() > KEYS_PER_SHAPE) {
        hashLimit = keysByHash.pollLastEntry().getKey();
      }
    }

    synchronized List<SampledKey> listKeys() {
      return List.copyOf(keysByHash.values());
    }
  }
}
