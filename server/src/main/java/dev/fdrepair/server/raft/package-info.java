/**
 * Raft groups. This is the only package that sees MicroRaft.
 *
 * <p>{@link dev.fdrepair.server.raft.RaftService} has one {@code GroupHost} per group, which knows
 * the group's placement and has a {@code Replica} while the local node holds one. A replica runs
 * one {@code RaftInstance} at a time, and replaces it after a failure. All of a group's objects
 * belong to the group's serial executor unless they say otherwise.
 *
 * <h2>Disk format, version 1</h2>
 *
 * <pre>
 * GROUP/placement                   StoredPlacement; absent while the initial placement holds
 * GROUP/replica-GENERATION/metadata LogMetadata: the term, the vote and the active log file's name
 * GROUP/replica-GENERATION/files/   the state machine's files, one *.activelog and *.sealedlog
 * </pre>
 *
 * <p>Each of this package's files is a sequence of frames, whose payloads {@code raft.proto}
 * specifies. A frame's header has four big-endian 32-bit fields:
 *
 * <pre>
 * format version | payload length | CRC32C of the payload | header checksum
 * </pre>
 *
 * <p>The header checksum is the CRC32C of the file name up to its first dot, and of the other
 * fields.
 *
 * <p>A log file's frames are LogBatch messages, and each appended one has its own fsync, so only
 * the last can be torn. An invalid frame that a valid one follows is corruption. The first frame
 * holds a snapshot. The next snapshot starts a new file, and seals the old one, which then travels
 * like any immutable file.
 */
package dev.fdrepair.server.raft;
