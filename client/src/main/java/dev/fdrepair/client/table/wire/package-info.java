/** What the row API and the shards share: methods, limits and the cell list encoding. */
package dev.fdrepair.client.table.wire;
