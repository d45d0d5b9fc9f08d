package dev.fdrepair.server.raft.group;

import dev.fdrepair.server.raft.WitnessSelector;

/** What the fences of all groups on a node share. */
public record FenceServices(
    FenceStore store, FailureDetector detector, WitnessSelector witnessSelector) {}
