/**
 * Immutable files that travel beside a Raft log: their transfer, leases and garbage collection.
 *
 * <p>The receiver drives every transfer. It requests a bounded window of chunks over a connection
 * that Raft does not use, so a slow disk or network throttles the transfer and delays nothing else.
 * The messages are specified in {@code files.proto}.
 *
 * <p>A directory entry is either a complete file or has one of these suffixes:
 *
 * <ul>
 *   <li>{@code ~partial}: a download in progress
 *   <li>{@code ~staged}: a complete file that is about to get the name before its first tilde
 *   <li>{@code ~corrupt}: a file that failed its checksum, kept until the replica runs again
 *   <li>{@code ~deleted}: garbage that a background task is about to unlink
 * </ul>
 */
package dev.fdrepair.server.files;
