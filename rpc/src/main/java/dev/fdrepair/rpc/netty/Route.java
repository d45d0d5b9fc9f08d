package dev.fdrepair.rpc.netty;

import dev.fdrepair.rpc.TrafficClass;

/** Identifies an outbound connection. */
record Route(int nodeId, TrafficClass trafficClass) {}
