package dev.fdrepair.cli.run;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.formats.BareEscapes;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.ParquetRewrite;
import dev.fdrepair.formats.csv.FormulaFinder;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import dev.fdrepair.formats.io.StagedOutput;
import dev.fdrepair.formats.io.TableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The input's rows with one pass's rewrites applied. */
public final class RepairedFiles {
  private final Scheduler scheduler;
  private final KeyedInput input;
  private final PassLog log;
  private final List<Integer> keyColumns;
  private final RewriteIndex rewrites;
  private final Set<Integer> rewrittenColumns;
  private final Map<Integer, Boolean> fitsFloatsByColumn = new ConcurrentHashMap<>();
  private final LongAdder writtenRowCount = new LongAdder();
  private final LongAdder appliedRewriteCount = new LongAdder();
  private final FormulaFinder formulas = new FormulaFinder();
  private final BareEscapes escapes;

  /** The input's rows, with the marks of {@link BareEscapes}. */
  private final Supplier<RowSource> markedRows;

  /** How the input writes the new values that contain the escape character. */
  private final Map<Value, Value> markedNewValues = new ConcurrentHashMap<>();

  public RepairedFiles(
      Scheduler scheduler, KeyedInput input, PassLog log, ScratchDirectory.Space scratchSpace) {
    this.scheduler = scheduler;
    this.input = input;
    this.log = log;
    escapes = new BareEscapes(input.files());
    markedRows =
        Suppliers.memoize(
            () -> escapes.isEnabled() ? input.createRows(escapes.openMarkedFiles()) : input.rows());
    this.keyColumns = input.getSchema().keyColumns();
    rewrites = new RewriteIndex(scratchSpace);
    scheduler.runInParallel(
        log.table().getShardCount(), shard -> log.readShard(shard).forEach(rewrites::addEntry));
    rewrittenColumns = rewrites.getColumns();
  }

  /** Returns what the user should know about the written cells. */
  public Optional<String> findNotice() {
    return formulas.findNotice();
  }

  /** Writes all rows to one file, in the first input file's column order. */
  public void writeFile(Path file, FileFormat requestedFormat, Runnable beforeCommit) {
    List<String> columnNames = input.files().getColumnNames();
    List<Integer> fileIndexes =
        IntStream.range(0, input.files().getFiles().size()).boxed().toList();
    FileFormat format =
        ParquetRewrite.chooseFormat(
            requestedFormat,
            input.files(),
            fileIndexes,
            columnNames,
            rewrittenColumns,
            this::fitsFloats);
    if (format instanceof ParquetRewrite) {
      // Widening would separate a float from a double with the same text, and so violate a rule.
      Set<Integer> comparedColumns = new HashSet<>(keyColumns);
      log.rules().forEach(rule -> comparedColumns.addAll(rule.listColumns()));
      input.files().widenFloats(comparedColumns);
    }
    try (StagedOutput output = StagedOutput.createFile(file)) {
      List<Path> parts = output.getPartFiles(input.files().getSplitCount());
      writeSplits(split ->
          writeSplit(
              split,
              createWriter(format, parts.get(split), columnNames),
              input.files().getColumnMapping(0),
              List.of()));
      output.mergeParts(parts, format, columnNames);
      beforeCommit.run();
      output.commit();
    }
  }

  /** Writes one file per input file, with the same relative path, format and column order. */
  public void writeDirectory(Path directory, Runnable beforeCommit) {
    try (StagedOutput output = StagedOutput.createDirectory(directory)) {
      InputFiles files = input.files();
      List<Path> parts = output.getPartFiles(files.getSplitCount());
      List<FileFormat> formats = new ArrayList<>();
      for (TableFile file : files.getFiles()) {
        formats.add(
            ParquetRewrite.chooseFormat(
                file.getFormat(),
                files,
                List.of(formats.size()),
                file.getColumnNames(),
                rewrittenColumns,
                this::fitsFloats));
      }
      writeSplits(split -> {
        int fileIndex = files.getFileIndex(split);
        TableFile file = files.getFiles().get(fileIndex);
        writeSplit(
            split,
            createWriter(formats.get(fileIndex), parts.get(split), file.getColumnNames()),
            files.getColumnMapping(fileIndex).subList(0, file.getColumnNames().size()),
            files.getPartitionColumns(fileIndex));
      });
      scheduler.runInParallel(
          files.getFiles().size(),
          fileIndex -> mergeParts(fileIndex, formats.get(fileIndex), parts, output.getPath()));
      beforeCommit.run();
      output.commit();
    }
  }

  /** Writes the rewrite log in order of key and column, which is independent of the node count. */
  public void writeLog(Path file, FileFormat format) {
    try (StagedOutput output = StagedOutput.createFile(file)) {
      try (RowWriter writer =
          formulas.wrapWriter(
              format.createWriter(output.getPath(), log.getColumnNames()),
              format,
              log.getColumnNames())) {
        rewrites.streamSortedEntries().forEach(entry -> writer.writeRow(log.toRow(entry)));
      }
      rewrites.verifyChecksum();
      output.commit();
    }
  }

  /** Whether a float holds every new value of {@code column}. */
  private boolean fitsFloats(int column) {
    return fitsFloatsByColumn.computeIfAbsent(
        column,
        _ ->
            rewrites
                .streamEntries()
                .filter(entry -> entry.column() == column)
                .flatMap(entry -> Stream.ofNullable(entry.newValue()))
                .allMatch(ParquetRewrite::fitsFloat));
  }

  private void mergeParts(int fileIndex, FileFormat format, List<Path> allParts, Path directory) {
    TableFile file = input.files().getFiles().get(fileIndex);
    List<Path> parts =
        IntStream.range(0, allParts.size())
            .filter(split -> input.files().getFileIndex(split) == fileIndex)
            .mapToObj(allParts::get)
            .toList();
    try {
      Path target = directory.resolve(input.files().getRelativePath(fileIndex));
      Files.createDirectories(requireNonNull(target.getParent()));
      format.mergeFiles(parts, target, file.getColumnNames());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private RowWriter createWriter(FileFormat format, Path file, List<String> columnNames) {
    return formulas.wrapWriter(
        escapes.createWriter(format, file, columnNames), format, columnNames);
  }

  private void collectMarkedNewValues() {
    RowSource rows = markedRows.get();
    rewrites
        .streamEntries()
        .flatMap(entry -> Stream.ofNullable(entry.newValue()))
        .filter(escapes::hasEscape)
        .forEach(value -> markedNewValues.put(value, value));
    if (!markedNewValues.isEmpty()) {
      scheduler.runInParallel(
          rows.getSplitCount(),
          split ->
              rows.readSplit(
                  split,
                  (buffer, offsets, lengths, _) ->
                      addMarkedNewValues(RowBuilder.copyCells(buffer, offsets, lengths))));
    }
  }

  /**
   * Of several ways to write a value, the greatest is taken, so that the output is reproducible.
   */
  private void addMarkedNewValues(List<@Nullable Value> markedCells) {
    List<@Nullable Value> cells = escapes.removeMarks(markedCells);
    for (int column : rewrittenColumns) {
      Value marked = markedCells.get(column);
      if (marked != null) {
        markedNewValues.computeIfPresent(
            requireNonNull(cells.get(column)), (_, other) -> Comparators.max(marked, other));
      }
    }
  }

  private void writeSplits(IntConsumer splitWriter) {
    collectMarkedNewValues();
    scheduler.runInParallel(input.files().getSplitCount(), splitWriter);
    rewrites.verifyChecksum();
    input.files().checkUnmodified();
    PassStatistics statistics = log.pass().getStatistics();
    if (writtenRowCount.sumThenReset() != statistics.getRows()
        || appliedRewriteCount.sumThenReset() != statistics.getRewrites()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "the input changed during the repair");
    }
  }

  /**
   * Writes the {@code columns} of the split's repaired rows, and closes {@code writer}. A rewrite
   * in {@code partitionColumns}, whose values are in the output's path, is an error.
   */
  private void writeSplit(
      int split, RowWriter writer, List<Integer> columns, List<Integer> partitionColumns) {
    try (writer) {
      markedRows
          .get()
          .readSplit(
              split,
              (buffer, offsets, lengths, _) -> {
                List<@Nullable Value> cells = RowBuilder.copyCells(buffer, offsets, lengths);
                applyRewrites(cells, partitionColumns);
                writer.writeRow(Lists.<Integer, @Nullable Value>transform(columns, cells::get));
                writtenRowCount.increment();
              });
    }
  }

  private void applyRewrites(List<@Nullable Value> markedCells, List<Integer> partitionColumns) {
    List<@Nullable Value> cells = escapes.removeMarks(markedCells);
    var key = new Key(Lists.transform(keyColumns, column -> requireNonNull(cells.get(column))));
    for (RewriteEntry entry : rewrites.findEntries(key)) {
      if (partitionColumns.contains(entry.column())) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "the repair changes the partition column \"%s\"; pass one file as --output"
                .formatted(input.files().getColumnNames().get(entry.column())));
      }
      if (Objects.equals(cells.get(entry.column()), entry.oldValue())) {
        appliedRewriteCount.increment();
      }
      Value newValue = entry.newValue();
      markedCells.set(
          entry.column(),
          newValue == null ? null : markedNewValues.getOrDefault(newValue, newValue));
    }
  }
}
