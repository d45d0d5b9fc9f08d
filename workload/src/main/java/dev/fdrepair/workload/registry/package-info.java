/** Finds a workload by its name. */
package dev.fdrepair.workload.registry;
