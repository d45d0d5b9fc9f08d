/** The clock, threads and disk as interfaces, so that the simulator can replace them. */
package dev.fdrepair.core.env;
