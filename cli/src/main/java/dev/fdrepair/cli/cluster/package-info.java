/** Starts, finds and stops node processes on this machine. */
package dev.fdrepair.cli.cluster;
