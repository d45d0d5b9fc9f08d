/** Compares two values by their text and their shape. */
package dev.fdrepair.repair.similarity;
