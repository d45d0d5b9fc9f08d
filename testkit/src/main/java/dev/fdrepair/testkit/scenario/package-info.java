/**
 * Whole clusters in the deterministic simulator. One seed determines the cluster, the workload, the
 * faults and the order of all events; the history checker then judges what the clients saw.
 */
package dev.fdrepair.testkit.scenario;
