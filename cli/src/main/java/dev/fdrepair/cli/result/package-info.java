/** The text and JSON forms of the results that the cluster returns. */
package dev.fdrepair.cli.result;
