/**
 * Runs part of a query on each shard's leader, so that only its results reach the session's node.
 */
package dev.fdrepair.sql.fragment;
