/** Paths, byte streams and staged outputs that all file formats share. */
package dev.fdrepair.formats.io;
