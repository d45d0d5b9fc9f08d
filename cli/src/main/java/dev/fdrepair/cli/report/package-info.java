/** The HTML report of a pass. Its template escapes every value, and the page runs no script. */
package dev.fdrepair.cli.report;
