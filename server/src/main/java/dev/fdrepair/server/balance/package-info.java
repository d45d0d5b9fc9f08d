/**
 * Divides a job into logical workers of whole shards, and places them on nodes. Every round waits
 * for the slowest node, so a very slow one gives its workers to other replicas of their shards.
 *
 * <p>The nodes share a {@code PartSurvey}, from which each computes the same {@code PartPlacement}.
 * A placement affects only the time.
 */
package dev.fdrepair.server.balance;
