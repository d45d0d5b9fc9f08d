/** The segments below all overlays, with their deleted rows, deltas and indexes. */
package dev.fdrepair.storage.base;
