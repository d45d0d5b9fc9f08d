/**
 * Divides one shard's files of a table among the shards that replace it.
 *
 * <p>Each file becomes one file per child, with only that child's rows, and each manifest one
 * manifest per child. Nothing is merged or converted: layers, log positions, histories and format
 * versions stay as they are. A child is therefore an ordinary table, with all snapshots, rewrite
 * logs and changes of its rows.
 *
 * <p>A purge is a split with one child, which gets all rows but one. The files that have nothing of
 * that row keep their names.
 */
package dev.fdrepair.storage.split;
