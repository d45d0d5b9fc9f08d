/** Measures how a cluster's costs depend on the number of passes that it has run. */
package dev.fdrepair.bench.ageing;
