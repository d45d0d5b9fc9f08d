/** Runs the phases of one repair pass on a worker. */
package dev.fdrepair.repair.pass;
