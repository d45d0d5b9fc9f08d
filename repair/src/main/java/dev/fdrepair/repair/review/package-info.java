/** Totals over all workers for what a person reviews: decisions and exceptions. */
package dev.fdrepair.repair.review;
