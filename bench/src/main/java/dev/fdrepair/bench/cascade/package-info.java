/** In-process measurements of the class stage on chains, cycles, paths and bridge rows. */
package dev.fdrepair.bench.cascade;
