/**
 * The record of row changes, from which a load is undone and other systems learn what changed.
 *
 * <p>An overlay that is still in the live layer stack is its own record. The compaction that merges
 * it appends its changes to an {@linkplain dev.fdrepair.storage.archive archive}, whose records
 * {@code change.proto} specifies. A load's changes have their old and new cells. Those of clients
 * and patches have only keys: cell histories and rewrite logs have their values.
 */
package dev.fdrepair.storage.change;
