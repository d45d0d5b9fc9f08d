/** A workload and a checker for the reads and statements that take several requests. */
package dev.fdrepair.testkit.read;
