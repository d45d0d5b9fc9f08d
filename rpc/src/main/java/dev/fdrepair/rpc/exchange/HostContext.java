package dev.fdrepair.rpc.exchange;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.rpc.Transport;
import java.util.function.IntConsumer;

/**
 * What the logical workers of one node share.
 *
 * @param mailbox that of the job's exchange, which outlives the loss of other nodes
 * @param pinger fails the job if a node stays unreachable without being declared lost
 */
record HostContext(
    Scheduler scheduler,
    Transport transport,
    Mailbox mailbox,
    PayloadCodec codec,
    RoundTrace trace,
    long exchangeId,
    int localNode,
    WorkerPlan plan,
    HostState state,
    HostLog log,
    IntConsumer pinger) {}
