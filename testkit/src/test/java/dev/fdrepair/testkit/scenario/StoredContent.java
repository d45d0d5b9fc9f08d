package dev.fdrepair.testkit.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.archive.proto.StoredArchive;
import dev.fdrepair.storage.column.EncodedColumn;
import dev.fdrepair.storage.delta.DeltaRows;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.proto.ArchivedLog;
import dev.fdrepair.storage.proto.TombstoneReference;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.tombstone.TombstoneSegment;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Decodes the files of a node, whether or not anything references them or their parts. The content
 * of a file is its bytes, followed by everything that it stores in compressed form.
 */
final class StoredContent {
  private final Schema schema;
  private final Environment environment;
  private final StringBuilder content = new StringBuilder();

  private record SingleFile(FramedFile file) implements Archive.Owner {
    @Override
    public FramedFile openFile(String name) {
      return file;
    }

    @Override
    public FramedFile.Writer createFile() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long[] computeKeyHashes(ArchiveRecord record) {
      throw new UnsupportedOperationException();
    }
  }

  private StoredContent(Environment environment, Schema schema) {
    this.environment = environment;
    this.schema = schema;
  }

  /** Returns the files of all nodes that have a match of {@code pattern}, as NODE:PATH. */
  static Set<String> findFiles(ClusterFixture fixture, Schema schema, Pattern pattern) {
    Set<String> matches = new TreeSet<>();
    for (int node = 0; node < fixture.cluster.getNodeCount(); node++) {
      SimulatedDisk copy = fixture.cluster.getDisk(node).copy();
      Environment client = fixture.client.getEnvironment();
      var environment = new Environment(client.scheduler(), copy.mount(), client.random());
      for (Path file : copy.listFiles()) {
        var decoder = new StoredContent(environment, schema);
        decoder.addFile(file);
        if (pattern.matcher(decoder.content).find()) {
          matches.add(node + ":" + file);
        }
      }
    }
    return matches;
  }

  private void addFile(Path path) {
    byte[] bytes = environment.disk().readFile(path);
    addBytes(bytes);
    String name = String.valueOf(path.getFileName());
    var files = new TableFiles(environment, requireNonNull(path.getParent()), schema);
    for (FileKind kind : FileKind.values()) {
      if (!kind.matchesName(name)) {
        continue;
      }
      FramedFile file = FramedFile.wrap(path, bytes);
      switch (kind) {
        case SEGMENT -> Segment.readSegments(file, files.getRowLayout()).forEach(this::addSegment);
        case TOMBSTONES ->
            addSegment(
                TombstoneSegment.open(
                        files, TombstoneReference.newBuilder().setFileName(name).build())
                    .segment());
        case PATCH -> addPatch(file);
        case DELTA ->
            IntStream.range(0, file.getDataSectionCount())
                .mapToObj(file::openSection)
                .forEach(this::addDelta);
        case CHANGES -> readRecords(file).forEach(this::addBytes);
        case ARCHIVE -> {
          for (byte[] record : readRecords(file)) {
            addBytes(record);
            if (!path.toString().contains("/controller/")) {
              ArchivedLog log =
                  Messages.parseMessage(ArchivedLog.parser(), ByteString.copyFrom(record));
              addPatch(FramedFile.wrap(path, log.getPatchFile().toByteArray()));
            }
          }
        }
        // RowCopiesTest checks that a copy does not outlive its segment.
        case ROW_COPY -> throw new UnsupportedOperationException("cannot decode " + path);
        case SEGMENT_LIST, MEMTABLE, SUPERSEDED, SOURCE_TAGS, KEY_HASHES, INDEX -> {}
      }
    }
  }

  private static List<byte[]> readRecords(FramedFile file) {
    StoredArchive.Builder archive = StoredArchive.newBuilder();
    archive.addFilesBuilder().setName(file.getName()).setLastId(Long.MAX_VALUE);
    return Streams.stream(new Archive(new SingleFile(file), archive.build()).readRecords(0))
        .map(record -> record.getContent().toByteArray())
        .toList();
  }

  private void addPatch(FramedFile file) {
    Patch.read(file, schema).segments().forEach(this::addSegment);
  }

  private void addSegment(Segment segment) {
    IntStream.range(0, segment.getLayout().columnCount())
        .mapToObj(segment::getColumn)
        .forEach(this::addDictionary);
  }

  private void addDelta(SectionReader section) {
    for (int columnCount = section.readInt(); columnCount > 0; columnCount--) {
      var _ = section.readInt();
      int cellCount = new DeltaRows(section, Integer.MAX_VALUE).getCount();
      addDictionary(new EncodedColumn(section, cellCount));
    }
  }

  /** Includes the values that no row has. */
  private void addDictionary(EncodedColumn column) {
    for (int code = 1; code < column.getDictionarySize(); code++) {
      addBytes(requireNonNull(column.decodeValue(code)).getBytes());
    }
  }

  private void addBytes(byte[] bytes) {
    content.append(new String(bytes, ISO_8859_1)).append('\n');
  }
}
