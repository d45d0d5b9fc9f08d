/**
 * Generated tables with rules and ground truth. {@link dev.fdrepair.workload.registry.Workloads}
 * creates them by name.
 */
package dev.fdrepair.workload;
