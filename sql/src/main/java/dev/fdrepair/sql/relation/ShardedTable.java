package dev.fdrepair.sql.relation;

import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;

/** A table and the pinned version in which a statement reads it. */
public record ShardedTable(Table table, TableView view) {}
