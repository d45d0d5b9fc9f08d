/** Tables whose schema, rules and errors are drawn from a seed. */
package dev.fdrepair.workload.random;
