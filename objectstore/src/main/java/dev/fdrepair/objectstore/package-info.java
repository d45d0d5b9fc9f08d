/** Immutable objects in a directory or an S3-compatible store. */
package dev.fdrepair.objectstore;
