/** A table's replicated state, and the manifest that checkpoints it. */
package dev.fdrepair.storage.state;
