/**
 * Estimates of a table's value distributions and error rates, which parameterize the cost function.
 *
 * <p>A <em>cost</em> is the negative natural logarithm of a probability. Every estimate derives
 * from integer counts over the dissenting cells and over rows sampled by primary key hash, and uses
 * {@link java.lang.StrictMath}. It is therefore bit-identical on all workers, for any placement,
 * and in a full and an incremental pass. The factory methods that take an exchange are collective.
 */
package dev.fdrepair.repair.inference.statistics;
