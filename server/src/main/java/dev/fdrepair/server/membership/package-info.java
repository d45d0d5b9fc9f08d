/**
 * Decides where replicas live after nodes fail, return or are replaced.
 *
 * <p>The controller's leader records each new placement in the shard map and announces it to the
 * group, whose own leader then changes the Raft membership. A node that returns gets its initial
 * replicas back, so a cluster whose nodes are all up has the even initial placement.
 */
package dev.fdrepair.server.membership;
