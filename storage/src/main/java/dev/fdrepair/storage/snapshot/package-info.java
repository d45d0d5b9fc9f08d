/** The immutable view of a table at one log position. */
package dev.fdrepair.storage.snapshot;
