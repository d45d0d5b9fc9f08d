/**
 * Records what clients send and receive, and judges that record against the five promises.
 *
 * <p>{@link dev.fdrepair.testkit.history.HistoryWorkload} produces a {@link
 * dev.fdrepair.testkit.history.History} on a real or a simulated cluster, and {@link
 * dev.fdrepair.testkit.history.HistoryChecker} checks it. The checker sees only the history and
 * shares no logic with the server.
 */
package dev.fdrepair.testkit.history;
