package dev.fdrepair.cli.file;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.RowSourceProvider;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Opens each node's own files for {@code load --on-nodes}. The text {@code {node}} in a path stands
 * for the node's id. Without it, the nodes of one host see the same files and divide them.
 */
public final class NodeFilesProvider implements RowSourceProvider {
  private static final String NAME = "files";
  private static final String NODE_ID_VARIABLE = "{node}";
  private static final String PATHS = "paths";
  private static final String HOSTS = "hosts";
  private static final String STORED_KEYS_PREFIX = "stored-keys.";
  private static final String SEPARATOR = "\0";

  /**
   * Returns the source that reads {@code paths} on each node of {@code shardMap}.
   *
   * @param storedKeys see {@link TypedColumns#checkKeyFormats}
   */
  public static NodeSource createSource(
      List<Path> paths,
      CsvOptions options,
      Map<String, List<String>> storedKeys,
      ShardMap shardMap) {
    if (paths.stream().map(path -> path.toString().contains(NODE_ID_VARIABLE)).distinct().count()
        > 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected " + NODE_ID_VARIABLE + " in every PATH or in none");
    }
    Map<String, String> arguments = new TreeMap<>(options.arguments());
    arguments.put(
        PATHS,
        paths.stream().map(path -> path.toAbsolutePath().toString()).collect(joining(SEPARATOR)));
    arguments.put(
        HOSTS,
        IntStream.range(0, shardMap.getNodeCount())
            .mapToObj(nodeId -> shardMap.getAddress(nodeId).host())
            .collect(joining(SEPARATOR)));
    storedKeys.forEach((column, values) ->
        arguments.put(STORED_KEYS_PREFIX + column, String.join(SEPARATOR, values)));
    return new NodeSource(NAME, arguments, false);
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
    String paths = requireNonNull(arguments.get(PATHS));
    var files =
        new InputFiles(
            Splitter.on(SEPARATOR)
                .splitToStream(paths)
                .map(path -> resolvePath(path, part))
                .toList(),
            new CsvOptions(arguments));
    Map<String, List<String>> storedKeys = parseStoredKeys(arguments);
    new TypedColumns(files).checkKeyFormats(storedKeys);
    RowSource source = KeyNotationCheck.wrapSource(files, storedKeys);
    if (paths.contains(NODE_ID_VARIABLE)) {
      return source;
    }
    List<String> hosts = Splitter.on(SEPARATOR).splitToList(requireNonNull(arguments.get(HOSTS)));
    String host = hosts.get(part);
    long rank = Collections.frequency(hosts.subList(0, part), host);
    int hostNodeCount = Collections.frequency(hosts, host);
    return new SplitRange(
        source,
        (int) (rank * files.getSplitCount() / hostNodeCount),
        (int) ((rank + 1) * files.getSplitCount() / hostNodeCount));
  }

  private static Map<String, List<String>> parseStoredKeys(Map<String, String> arguments) {
    Map<String, List<String>> storedKeys = new TreeMap<>();
    arguments.forEach((name, values) -> {
      if (name.startsWith(STORED_KEYS_PREFIX)) {
        storedKeys.put(
            name.substring(STORED_KEYS_PREFIX.length()),
            Splitter.on(SEPARATOR).splitToList(values));
      }
    });
    return storedKeys;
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
