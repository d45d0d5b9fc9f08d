/** One row and its cell histories, as the overlays change it. */
package dev.fdrepair.storage.row;
