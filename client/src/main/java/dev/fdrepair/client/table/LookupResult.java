package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.ViewSelector;
import java.util.List;

/** The rows that indexes have found, and the table version that has them. */
public record LookupResult(List<Row> rows, ViewSelector version) {}
