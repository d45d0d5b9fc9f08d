/**
 * Decides where replicas live after nodes fail, return, or are added, replaced or removed.
 *
 * <p>The controller's leader records each new placement in the shard map and announces it to the
 * group, whose own leader then changes the Raft membership. Each group also has a target, which
 * only the addition and the removal of nodes change. A cluster of healthy nodes converges to it.
 */
package dev.fdrepair.server.membership;
