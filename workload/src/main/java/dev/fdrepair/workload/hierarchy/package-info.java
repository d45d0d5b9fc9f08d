/**
 * A star schema with data-entry errors, which checks that repair quality is not tied to one
 * generator.
 */
package dev.fdrepair.workload.hierarchy;
