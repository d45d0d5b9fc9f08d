/** Measures how many of the rewrites of a pass are right, on tables with ground truth. */
package dev.fdrepair.bench.quality;
