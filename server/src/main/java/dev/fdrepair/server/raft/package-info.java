/**
 * Raft groups. This is the only package that sees MicroRaft.
 *
 * <p>{@link dev.fdrepair.server.raft.RaftService} has one {@code GroupHost} per group, which knows
 * the group's placement and has a {@code Replica} while the local node holds one. A replica runs
 * one {@code RaftInstance} at a time, and replaces it after a failure. All of a group's objects
 * belong to the group's serial executor unless they say otherwise.
 *
 * <h2>Old disks and fences</h2>
 *
 * <p>A starting replica may have an old disk, so {@code StaleDiskGuard} needs a bound, from every
 * other voter, on the votes and acknowledgements that the two have exchanged. A <em>fence</em>
 * supplies that bound for one silent node. Its owner stops exchanging Raft messages with the node,
 * and then leaves its own term and log end with the <em>holders</em>: all other members, and a few
 * <em>witnesses</em> outside the group. These invariants make it safe, without clocks:
 *
 * <ol>
 *   <li>A holder that has dropped a fence never has it again. {@code FenceStore} keeps it only in
 *       memory, under a ticket that predates it and is dropped with it.
 *   <li>The owner talks to the fenced node again only after one holder has dropped the fence
 *       ({@code FenceOwner}), and a guard uses the fence only if all holders have it.
 *   <li>Every later run of the owner adopts the fence, because it needs the report of a voter that
 *       is a holder. No fence can replace that report, because all of an owner's fences name one
 *       node. Its probe also cancels a fence that is still in flight. A run that trusts its disk,
 *       and so needs no such report, adopts the fence from the metadata, where it is stored before
 *       any holder has it.
 *   <li>That voter exists until the group gains a member. Every quorum includes a holder, so a
 *       holder's log shows the new member, and the guard then rejects the fence.
 *   <li>A former process of the owner's node, which receives no calls, cannot complete a fence,
 *       because a member stores one only after the process at that address has confirmed it.
 * </ol>
 *
 * <p>journal/design/restart-beside-dead-node.md has the full argument.
 *
 * <h2>Disk format</h2>
 *
 * <pre>
 * GROUP/placement                   StoredPlacement; absent while the initial placement holds
 * GROUP/replica-GENERATION/metadata LogMetadata: the term, the vote, the fences and the active log's name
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
 * the last can be torn. An invalid frame that a valid one follows is corruption. Zeros may follow
 * the frames of the active file. The first frame holds a snapshot. The next snapshot starts a new
 * file, and seals the old one, which then travels like any immutable file.
 */
package dev.fdrepair.server.raft;
