/** A prototype of recovery by replay. */
package dev.fdrepair.bench.replay;
