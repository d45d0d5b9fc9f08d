/** The files in which an operation stages its rewrites. */
package dev.fdrepair.storage.patch;
