/**
 * Encoders for the payloads of exchange rounds. Payloads are never stored, and the RPC handshake
 * guarantees that all workers run the same protocol version, so they have no header.
 *
 * <ul>
 *   <li>A <em>varint</em> is an unsigned LEB128 number; a signed one is zigzag-coded first.
 *   <li>A <em>byte string</em> is its length as a varint, then its bytes.
 *   <li>A <em>value</em> is the varint 0 for NULL, or its length plus 1 followed by its bytes.
 *   <li>A bit stream fills little-endian bytes from their lowest bit. It holds fixed-width numbers,
 *       Elias gamma codes and Golomb-Rice codes, and is padded with zeros to a whole byte.
 * </ul>
 */
package dev.fdrepair.repair.wire;
