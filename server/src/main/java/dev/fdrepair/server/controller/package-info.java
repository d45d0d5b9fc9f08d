/**
 * The controller: the Raft group that stores the shard map, the tables, their rules and passes, and
 * the decision of every operation.
 *
 * <p>The replicated state is one immutable {@link dev.fdrepair.server.controller.Catalog}, and each
 * command is a pure function from one catalog to the next. {@code catalog.proto} specifies both; a
 * log entry is a {@code CatalogCommand} and a checkpoint is a {@code CatalogState}, each with its
 * format version. Heartbeats and version pins are soft state, which a new leader collects again.
 */
package dev.fdrepair.server.controller;
