/** Serves a shard's rewrite logs, decisions and exceptions. */
package dev.fdrepair.server.shard.review;
