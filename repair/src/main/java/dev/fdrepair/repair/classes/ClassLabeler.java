package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Labels the connected components of all workers' cells, where two cells are adjacent if a key
 * function gives them the same key. A local union-find comes first, so that a worker sends each key
 * once and each of its components is one vertex of the {@link StarContraction}.
 */
final class ClassLabeler {
  private static final int ABSENT = -1;

  /** The two endpoints, and their entries in the maps of a contraction phase. */
  private static final long BYTES_PER_EDGE = 100;

  private final Exchange exchange;
  private final MemoryAccount memory;
  private final int cellCount;
  private final int rangeCount;
  private final UnionFind localClasses;

  /** Maps a cell's index to the exact key of its group, or to null if it is in none. */
  @FunctionalInterface
  interface KeyFunction {
    @Nullable Value getKey(int cell);
  }

  @FunctionalInterface
  private interface RangeAction {
    void processRange(KeyFunction keyFunction, MemoryAccount keyMemory);
  }

  /** Keys are processed in {@code rangeCount} hash ranges, which is equal on all workers. */
  ClassLabeler(Exchange exchange, MemoryAccount memory, int cellCount, int rangeCount) {
    this.exchange = exchange;
    this.memory = memory;
    this.cellCount = cellCount;
    this.rangeCount = rangeCount;
    localClasses = new UnionFind(cellCount);
  }

  /** Returns a label for each cell. Labels are equal across workers exactly within a component. */
  long[] computeLabels(List<KeyFunction> keyFunctions) {
    forEachRange(
        keyFunctions, (keyFunction, keyMemory) -> visitKeys(keyFunction, keyMemory, (_, _) -> {}));
    var contraction =
        new StarContraction(exchange, cellCount, StarContraction.DEFAULT_MAX_GATHERED_EDGES);
    forEachRange(
        keyFunctions, (keyFunction, keyMemory) -> linkWorkers(keyFunction, keyMemory, contraction));
    long[] rootLabels = contraction.computeLabels();
    return IntStream.range(0, cellCount)
        .mapToLong(cell -> rootLabels[localClasses.findRoot(cell)])
        .toArray();
  }

  /** Passes {@code action} one key function per range, which reads only the keys of that range. */
  private void forEachRange(List<KeyFunction> keyFunctions, RangeAction action) {
    for (KeyFunction keyFunction : keyFunctions) {
      int[] rangesByCell = new int[cellCount];
      if (rangeCount > 1) {
        Arrays.setAll(
            rangesByCell,
            cell -> Math.floorMod(Objects.hashCode(keyFunction.getKey(cell)), rangeCount));
      }
      for (int index = 0; index < rangeCount; index++) {
        int range = index;
        try (MemoryAccount keyMemory = memory.openChild()) {
          action.processRange(
              cell -> rangesByCell[cell] == range ? keyFunction.getKey(cell) : null, keyMemory);
        }
      }
    }
  }

  /** Unites the local cells of each key in the range, and reports each key's first cell. */
  private void visitKeys(
      KeyFunction keyFunction, MemoryAccount keyMemory, ObjIntConsumer<Value> firstCellListener) {
    var firstCells = new Object2IntOpenHashMap<Value>();
    firstCells.defaultReturnValue(ABSENT);
    for (int cell = 0; cell < cellCount; cell++) {
      Value key = keyFunction.getKey(cell);
      if (key == null) {
        continue;
      }
      int firstCell = firstCells.putIfAbsent(key, cell);
      if (firstCell == ABSENT) {
        keyMemory.reserveBytes(ColumnMerger.estimateEntryBytes(key));
        firstCellListener.accept(key, cell);
      } else {
        localClasses.uniteSets(firstCell, cell);
      }
    }
  }

  /** Each key's owner adds edges between the local components that hold the key. */
  private void linkWorkers(
      KeyFunction keyFunction, MemoryAccount keyMemory, StarContraction contraction) {
    var outbox = new Outbox(exchange);
    visitKeys(
        keyFunction,
        keyMemory,
        (key, cell) -> {
          MessageWriter writer = outbox.getWriter(Reduction.getOwner(key, exchange));
          writer.writeValue(key);
          writer.writeVarint(localClasses.findRoot(cell));
        });
    var firstVertices = new Object2LongOpenHashMap<Value>();
    firstVertices.defaultReturnValue(ABSENT);
    outbox.exchangeRecords((reader, sender) -> {
      Value key = reader.readNonNullValue();
      long vertex = StarContraction.packVertex(sender, reader.readInt());
      long firstVertex = firstVertices.putIfAbsent(key, vertex);
      if (firstVertex != ABSENT) {
        memory.reserveBytes(BYTES_PER_EDGE);
        contraction.addEdge(firstVertex, vertex);
      }
    });
  }
}
