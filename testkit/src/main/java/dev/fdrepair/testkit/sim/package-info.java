/**
 * A deterministic substitute for the clock, the threads, the disks and the network. One seed fixes
 * the order of all events, so a failure can be replayed.
 */
package dev.fdrepair.testkit.sim;
