/** Exhaustive checks of small protocol models. */
package dev.fdrepair.testkit.model;
