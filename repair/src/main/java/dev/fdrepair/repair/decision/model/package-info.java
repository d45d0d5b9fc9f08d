/**
 * What the decision engine knows about a conflict, and the repairs that it considers. Nothing here
 * communicates or computes a cost.
 */
package dev.fdrepair.repair.decision.model;
