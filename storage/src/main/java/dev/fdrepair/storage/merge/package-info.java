/** The overlays of a layer stack, and their merge into its base. */
package dev.fdrepair.storage.merge;
