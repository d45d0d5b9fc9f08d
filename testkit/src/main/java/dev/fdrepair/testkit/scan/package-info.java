/** Measures scans. */
package dev.fdrepair.testkit.scan;
