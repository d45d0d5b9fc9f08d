package dev.fdrepair.client.load;

import java.util.Map;

/**
 * Selects rows that the nodes read or generate themselves.
 *
 * @param providerName the name of a {@link RowSourceProvider} on the nodes' class path
 * @param isPerShard whether to call {@link RowSourceProvider#openShard} on each shard's leader
 *     instead of {@link RowSourceProvider#openPart} on each node
 */
public record NodeSource(String providerName, Map<String, String> arguments, boolean isPerShard) {}
