/** Replays days of edits and feeds with repair passes, and scores them against the ground truth. */
package dev.fdrepair.bench.timeline;
