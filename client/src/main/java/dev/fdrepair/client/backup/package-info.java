/** Backups and restores. */
package dev.fdrepair.client.backup;
