/**
 * A plain single-process implementation of policy {@code merge}, against which the distributed pass
 * is tested. It regroups the whole table in every step, and shares no code that votes or merges.
 */
package dev.fdrepair.testkit.reference;
