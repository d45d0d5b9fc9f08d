/**
 * A plain single-process implementation of docs/semantics.md, against which the distributed pass is
 * tested. It regroups the whole table in every step. With the pass it shares the inference stage,
 * the rule graph, the class id hashes and the working table that stores its cells, but no code that
 * votes, merges or detaches.
 */
package dev.fdrepair.testkit.reference;
