/** The background jobs that rewrite files: compaction, trimming and log archiving. */
package dev.fdrepair.storage.compaction;
