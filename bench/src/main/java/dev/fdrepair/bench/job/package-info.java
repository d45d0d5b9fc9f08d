/**
 * The {@code bench} and {@code demo} commands: one full repair pass over a generated table, under
 * open-loop reads and writes, followed by checks of the result.
 */
package dev.fdrepair.bench.job;
