package dev.fdrepair.formats.nodes;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.client.load.BadRowListener;
import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.RowSourceProvider;
import dev.fdrepair.client.load.proto.SourceFile;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.DownloadedRows;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.ReportingRows;
import dev.fdrepair.formats.csv.CsvFile;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.InputPath;
import dev.fdrepair.formats.proto.EscapeEvidence;
import dev.fdrepair.formats.proto.FileAssignment;
import dev.fdrepair.formats.proto.FileListing;
import dev.fdrepair.formats.proto.ReadReport;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Opens the files that {@link FileAssigner} has given a node for {@code load --on-nodes}. The text
 * {@code {node}} in a path stands for the node's id.
 */
public final class NodeFilesProvider implements RowSourceProvider {
  private static final String NAME = "files";
  private static final String NODE_ID_VARIABLE = "{node}";
  private static final String ASSIGNMENT = "assignment";
  private static final String NODE_COUNT = "node-count";

  /**
   * Returns the source with which each node reads its element of {@code assignments}.
   *
   * @param reportListener receives the report of each node, once per attempt
   */
  public static NodeSource createSource(
      List<FileAssignment> assignments, CsvOptions options, Consumer<ReadReport> reportListener) {
    Map<String, String> arguments = new TreeMap<>(options.arguments());
    EscapeEvidence.Builder evidence = EscapeEvidence.newBuilder();
    return new NodeSource(
        NAME,
        arguments,
        false,
        part ->
            Map.of(
                NODE_COUNT,
                Integer.toString(assignments.size()),
                ASSIGNMENT,
                Base64.getEncoder()
                    .encodeToString(assignments.get(part % assignments.size()).toByteArray())),
        (encodedReport, part) -> {
          ReadReport report =
              addNodeId(
                  ReportingRows.parseReport(encodedReport),
                  assignments.get(part).getListing().getNodeId());
          evidence.mergeFrom(report.getEscapeEvidence());
          if (part == assignments.size() - 1) {
            CsvFile.checkEscapeScope(evidence.build());
          }
          reportListener.accept(report);
        });
  }

  static boolean hasNodeVariable(String path) {
    return path.contains(NODE_ID_VARIABLE);
  }

  /** Replaces {@code {node}} in {@code path}. */
  public static Path resolvePath(String path, int nodeId) {
    return Path.of(path.replace(NODE_ID_VARIABLE, Integer.toString(nodeId)));
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public RowSource openPart(Map<String, String> arguments, int part, int partCount) {
    if (!Integer.toString(partCount).equals(arguments.get(NODE_COUNT))) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "%s nodes listed their files, but the cluster now has %d; repeat the load"
              .formatted(arguments.get(NODE_COUNT), partCount));
    }
    FileAssignment assignment = parseAssignment(requireNonNull(arguments.get(ASSIGNMENT)));
    FileListing listing = assignment.getListing();
    if (listing.getFilesCount() == 0) {
      return new EmptyPart(listing);
    }
    var files =
        new InputFiles(
            _ -> listing.getFilesList().stream().map(InputPath::fromMessage).toList(),
            new CsvOptions(arguments),
            listing.getColumnTypesList());

    RowSource source =
        listing.getDownloadDirectory().isEmpty()
            ? files
            : new DownloadedRows(files, listing.getDownloadDirectory());
    return new SplitRange(source, assignment.getFirstSplit(), assignment.getEndSplit());
  }

  private static FileAssignment parseAssignment(String text) {
    try {
      return FileAssignment.parseFrom(Base64.getDecoder().decode(text));
    } catch (InvalidProtocolBufferException failure) {
      throw FdRepairException.from(failure);
    }
  }

  private static ReadReport addNodeId(ReadReport report, int nodeId) {
    ReadReport.Builder result = report.toBuilder().clearNotices();
    report
        .getNoticesList()
        .forEach(notice -> result.addNotices(NodeListings.prefixNode(nodeId, notice)));
    String location = report.getEscapeEvidence().getAmbiguousLocation();
    if (!location.isEmpty()) {
      result
          .getEscapeEvidenceBuilder()
          .setAmbiguousLocation(NodeListings.prefixNode(nodeId, location));
    }
    return result.build();
  }

  /** The part of a node without files. {@code listing} has the columns of another node. */
  private record EmptyPart(FileListing listing) implements RowSource {
    @Override
    public List<String> getColumnNames() {
      return listing.getColumnNamesList();
    }

    @Override
    public int getSplitCount() {
      return 0;
    }

    @Override
    public void readSplit(int split, RowSink sink) {
      throw new IndexOutOfBoundsException(split);
    }
  }

  /** The splits of {@code source} from {@code firstSplit} to {@code endSplit}, exclusive. */
  private record SplitRange(RowSource source, int firstSplit, int endSplit) implements RowSource {
    @Override
    public List<String> getColumnNames() {
      return source.getColumnNames();
    }

    @Override
    public int getSplitCount() {
      return endSplit - firstSplit;
    }

    @Override
    public void readSplit(int split, RowSink sink) {
      source.readSplit(firstSplit + split, sink);
    }

    @Override
    public void readSplit(int split, RowSink sink, BadRowListener badRows) {
      source.readSplit(firstSplit + split, sink, badRows);
    }

    /** The files before the range start at its first split too, and the last of them counts. */
    @Override
    public List<SourceFile> listFiles() {
      return source.listFiles().stream()
          .filter(file -> file.getFirstSplit() < endSplit)
          .map(file ->
              file.toBuilder()
                  .setFirstSplit(Math.max(0, file.getFirstSplit() - firstSplit))
                  .build())
          .toList();
    }

    @Override
    public ByteString finishReading() {
      return source.finishReading();
    }

    @Override
    public long estimateHeapBytes(int split) {
      return source.estimateHeapBytes(firstSplit + split);
    }

    @Override
    public String describePosition(int split, long position) {
      return source.describePosition(firstSplit + split, position);
    }

    @Override
    public String describeHeader() {
      return source.describeHeader();
    }
  }
}
