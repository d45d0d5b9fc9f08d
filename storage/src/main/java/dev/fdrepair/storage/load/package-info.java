/** Writes and checks the segments that a load stages. */
package dev.fdrepair.storage.load;
