package dev.fdrepair.rpc.netty;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.proto.AddressList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The addresses at which a transport calls the nodes. Thread-safe. */
final class NodeAddresses {
  private final ClusterConfig config;
  private final Map<Integer, NodeAddress> addresses = new ConcurrentHashMap<>();

  /** The addresses whose last connection ended before its handshake was complete. */
  private final Set<NodeAddress> unreachableAddresses = ConcurrentHashMap.newKeySet();

  /** Each handshake has the hash of every node. */
  private final Map<NodeAddress, Integer> hashesByAddress = new ConcurrentHashMap<>();

  NodeAddresses(ClusterConfig config) {
    this.config = config;
    for (int nodeId = 0; nodeId < config.getNodeCount(); nodeId++) {
      addresses.put(nodeId, config.getNode(nodeId).address());
    }
  }

  NodeAddress getAddress(int nodeId) {
    NodeAddress address = addresses.get(nodeId);
    if (address == null) {
      // An added node can call this process before the shard map that names it arrives.
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "the address of node " + nodeId + " is not known");
    }
    return address;
  }

  /** Returns whether {@code address} differs from the node's previous one. */
  boolean setAddress(int nodeId, NodeAddress address) {
    return !address.equals(addresses.put(nodeId, address));
  }

  void setReachable(NodeAddress address, boolean isReachable) {
    if (isReachable) {
      unreachableAddresses.remove(address);
    } else {
      unreachableAddresses.add(address);
    }
  }

  /**
   * Returns the list for a handshake. It omits a move that the configuration lacks while the new
   * address is unreachable, because a restore may have reverted that move. The entry of {@code
   * targetNodeId} is always the address that is called, or that node could assume a proxy.
   */
  AddressList createAddressList(int targetNodeId) {
    AddressList.Builder list = AddressList.newBuilder();
    for (int nodeId = 0; nodeId < config.getNodeCount(); nodeId++) {
      ClusterConfig.NodeConfig node = config.getNode(nodeId);
      NodeAddress current = getAddress(nodeId);
      NodeAddress address =
          nodeId != targetNodeId && unreachableAddresses.contains(current)
              ? node.address()
              : current;
      list.addAddressHashes(hashesByAddress.computeIfAbsent(address, NodeAddress::computeHash));
      if (node.replacementCount() > 0 || !address.equals(node.address())) {
        list.addMovedNodeIds(nodeId);
      }
    }
    return list.build();
  }
}
