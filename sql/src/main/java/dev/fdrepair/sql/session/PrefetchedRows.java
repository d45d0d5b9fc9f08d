package dev.fdrepair.sql.session;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.sql.relation.Relation;
import java.util.Set;

/**
 * Some rows of a table, from one read, with the transaction's pending writes.
 *
 * @param existingKeys a set that the caller may change
 */
public record PrefetchedRows(Relation relation, Set<Key> existingKeys) {}
