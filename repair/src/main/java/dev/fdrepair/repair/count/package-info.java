/**
 * The pass's one distributed primitive, {@link dev.fdrepair.repair.count.GroupCounter}: count
 * values by key. This package has its interface and results. The package {@code index} finds the
 * rows of a key, {@code aggregate} counts their exact values, and {@code codec} has the encodings.
 */
package dev.fdrepair.repair.count;
