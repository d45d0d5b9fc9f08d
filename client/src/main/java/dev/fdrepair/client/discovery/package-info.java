/** Finds the dependencies that a dirty table supports. */
package dev.fdrepair.client.discovery;
