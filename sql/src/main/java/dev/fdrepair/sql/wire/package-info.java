/**
 * Version 3.0 of PostgreSQL's frontend/backend protocol.
 *
 * <p>A Netty thread negotiates TLS and splits the input into messages. Each connection has a thread
 * that takes them from a bounded queue, runs statements through the blocking Java client, and
 * blocks while the peer does not read. A message is a type byte, a 32-bit length that includes
 * itself, and a body; the messages up to the startup message have no type byte.
 */
package dev.fdrepair.sql.wire;
