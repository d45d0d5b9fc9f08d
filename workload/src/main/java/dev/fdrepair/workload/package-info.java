/**
 * Generated tables with rules and ground truth. {@link dev.fdrepair.workload.Workloads} creates
 * them by name.
 */
package dev.fdrepair.workload;
