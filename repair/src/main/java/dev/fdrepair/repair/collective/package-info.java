/** Typed reductions over an exchange. Every worker must make the same calls in the same order. */
package dev.fdrepair.repair.collective;
