/**
 * Injects faults into a cluster of real processes on loopback while a history is recorded. It needs
 * Linux with the {@code prlimit} command, and no privileges.
 */
package dev.fdrepair.testkit.fault;
