package dev.fdrepair.repair.classes;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Connected components of a graph whose edges are spread over the workers, by random-mate star
 * contraction.
 *
 * <p>In each phase a hash makes every vertex a center or a satellite, and each satellite that is
 * adjacent to a center merges into one. That removes at least a quarter of the non-isolated
 * vertices in expectation, so there are O(log n) phases of two rounds each, whatever the diameter.
 * One worker finishes the graph once it is small, and pointer jumping then takes every vertex to
 * its root in O(log log n) rounds.
 *
 * <p>A vertex is a worker's index and an index on that worker, which stores the vertex's parent.
 */
final class StarContraction {
  /** The edges of a graph of this size are a message of about 100 KB. */
  static final int DEFAULT_MAX_GATHERED_EDGES = 8192;

  private static final int FINISHING_WORKER = 0;

  private final Exchange exchange;
  private final int maxGatheredEdges;
  private final long[] parents;

  /** The two vertices of each edge, consecutively. */
  private final LongArrayList endpoints = new LongArrayList();

  StarContraction(Exchange exchange, int localVertexCount, int maxGatheredEdges) {
    this.exchange = exchange;
    this.maxGatheredEdges = maxGatheredEdges;
    parents = new long[localVertexCount];
    Arrays.setAll(parents, index -> packVertex(exchange.getWorkerIndex(), index));
  }

  static long packVertex(int worker, int index) {
    return ((long) worker << Integer.SIZE) | index;
  }

  /** Adds an edge between the vertices of any workers. */
  void addEdge(long left, long right) {
    endpoints.add(left);
    endpoints.add(right);
  }

  /** Returns the root of each local vertex. All workers call it once, after adding their edges. */
  long[] computeLabels() {
    int phaseCount = 0;
    removeRedundantEdges();
    while (exchange.sumLongs(endpoints.size() / 2)[0] > maxGatheredEdges) {
      contractStars(++phaseCount);
      removeRedundantEdges();
    }
    finishOnOneWorker();
    for (int depth = phaseCount + 1; depth > 1; depth = Math.ceilDiv(depth, 2)) {
      jumpPointers();
    }
    return parents;
  }

  /** Keeps a spanning forest of this worker's edges. */
  private void removeRedundantEdges() {
    var forest = new VertexSets(endpoints);
    int size = 0;
    for (int i = 0; i < endpoints.size(); i += 2) {
      long left = endpoints.getLong(i);
      long right = endpoints.getLong(i + 1);
      if (forest.uniteSets(left, right)) {
        endpoints.set(size++, left);
        endpoints.set(size++, right);
      }
    }
    endpoints.size(size);
  }

  private void contractStars(int phase) {
    Long2LongMap proposals = new Long2LongOpenHashMap();
    for (int i = 0; i < endpoints.size(); i++) {
      long vertex = endpoints.getLong(i);
      long neighbour = endpoints.getLong(i ^ 1);
      if (!isCenter(vertex, phase) && isCenter(neighbour, phase)) {
        proposals.put(vertex, neighbour);
      } else {
        proposals.putIfAbsent(vertex, vertex);
      }
    }
    exchangeParents(proposals);
    for (int i = 0; i < endpoints.size(); i++) {
      endpoints.set(i, proposals.get(endpoints.getLong(i)));
    }
  }

  private void finishOnOneWorker() {
    var outbox = new Outbox(exchange);
    endpoints.longStream().forEach(outbox.getWriter(FINISHING_WORKER)::writeVarint);
    endpoints.clear();
    outbox.exchangeRecords((reader, _) -> endpoints.add(reader.readVarint()));
    var components = new VertexSets(endpoints);
    for (int i = 0; i < endpoints.size(); i += 2) {
      components.uniteSets(endpoints.getLong(i), endpoints.getLong(i + 1));
    }
    endpoints
        .longStream()
        .distinct()
        .forEach(vertex -> writeParent(outbox, vertex, components.findRoot(vertex)));
    outbox.exchangeRecords((reader, _) -> parents[reader.readInt()] ^= reader.readVarint());
  }

  private void jumpPointers() {
    Long2LongMap grandparents = new Long2LongOpenHashMap();
    for (long parent : parents) {
      grandparents.put(parent, parent);
    }
    exchangeParents(grandparents);
    Arrays.setAll(parents, index -> grandparents.get(parents[index]));
  }

  /**
   * Proposes a parent for each vertex, or none by mapping the vertex to itself, and replaces each
   * proposal with the parent that the vertex has after its worker has accepted one of them.
   */
  private void exchangeParents(Long2LongMap proposals) {
    long[] vertices = proposals.keySet().toLongArray();
    var outbox = new Outbox(exchange);
    for (long vertex : vertices) {
      writeParent(outbox, vertex, proposals.get(vertex));
    }
    var requestedIndexes = new IntArrayList();
    var senders = new IntArrayList();
    outbox.exchangeRecords((reader, sender) -> {
      int index = reader.readInt();
      long difference = reader.readVarint();
      if (difference != 0) {
        parents[index] = packVertex(exchange.getWorkerIndex(), index) ^ difference;
      }
      requestedIndexes.add(index);
      senders.add(sender);
    });
    for (int i = 0; i < senders.size(); i++) {
      outbox.getWriter(senders.getInt(i)).writeVarint(parents[requestedIndexes.getInt(i)]);
    }
    MessageReader[] replies = outbox.exchangeMessages();
    for (long vertex : vertices) {
      proposals.put(vertex, replies[getWorker(vertex)].readVarint());
    }
  }

  /** The parent is XOR-coded, so that a vertex without a proposal costs one byte for it. */
  private static void writeParent(Outbox outbox, long vertex, long parent) {
    MessageWriter writer = outbox.getWriter(getWorker(vertex));
    writer.writeVarint(vertex - packVertex(getWorker(vertex), 0));
    writer.writeVarint(vertex ^ parent);
  }

  private static int getWorker(long vertex) {
    return (int) (vertex >>> Integer.SIZE);
  }

  private static boolean isCenter(long vertex, int phase) {
    return Hashes.mixBits(Hashes.combineHashes(phase, vertex)) < 0;
  }

  /** A union-find over the vertices of an edge list. */
  private static final class VertexSets {
    private final Long2IntMap indexes = new Long2IntOpenHashMap();
    private final LongArrayList vertices = new LongArrayList();
    private final UnionFind sets;

    VertexSets(LongArrayList endpoints) {
      for (int i = 0; i < endpoints.size(); i++) {
        long vertex = endpoints.getLong(i);
        if (!indexes.containsKey(vertex)) {
          indexes.put(vertex, vertices.size());
          vertices.add(vertex);
        }
      }
      sets = new UnionFind(vertices.size());
    }

    @CanIgnoreReturnValue
    boolean uniteSets(long left, long right) {
      return sets.uniteSets(indexes.get(left), indexes.get(right));
    }

    long findRoot(long vertex) {
      return vertices.getLong(sets.findRoot(indexes.get(vertex)));
    }
  }
}
