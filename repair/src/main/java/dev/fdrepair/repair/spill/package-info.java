/** Write-once arrays that move from the heap to scratch files when a job exceeds its budget. */
package dev.fdrepair.repair.spill;
