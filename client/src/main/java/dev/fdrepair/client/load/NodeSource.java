package dev.fdrepair.client.load;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;

/**
 * Selects rows that the nodes read or generate themselves.
 *
 * @param providerName the name of a {@link RowSourceProvider} on the nodes' class path
 * @param isPerShard whether to call {@link RowSourceProvider#openShard} on each shard's leader
 *     instead of {@link RowSourceProvider#openPart} on each node
 * @param partArguments returns the further arguments of one part
 * @param reportListener receives each part's result of {@link RowSource#finishReading} and its
 *     number, and can throw to abort the load
 * @param isRelocatable whether every node reads the same rows for a part, so that another node can
 *     replace a lost one
 */
public record NodeSource(
    String providerName,
    Map<String, String> arguments,
    boolean isPerShard,
    IntFunction<Map<String, String>> partArguments,
    ObjIntConsumer<ByteString> reportListener,
    boolean isRelocatable) {
  public NodeSource(
      String providerName,
      Map<String, String> arguments,
      boolean isPerShard,
      IntFunction<Map<String, String>> partArguments,
      ObjIntConsumer<ByteString> reportListener) {
    this(providerName, arguments, isPerShard, partArguments, reportListener, false);
  }

  public NodeSource(String providerName, Map<String, String> arguments, boolean isPerShard) {
    this(providerName, arguments, isPerShard, _ -> Map.of(), (_, _) -> {});
  }

  /** Returns this source with {@code isRelocatable} set. */
  public NodeSource withRelocatableParts() {
    return new NodeSource(providerName, arguments, isPerShard, partArguments, reportListener, true);
  }
}
