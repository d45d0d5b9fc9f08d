/**
 * Arrays that are on the heap while a job's memory budget lasts, and in scratch files beyond it.
 */
package dev.fdrepair.repair.spill;
