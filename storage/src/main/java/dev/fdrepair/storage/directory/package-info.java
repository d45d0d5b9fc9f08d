/** A table's directory on one replica: its files, and the limits on writing them. */
package dev.fdrepair.storage.directory;
