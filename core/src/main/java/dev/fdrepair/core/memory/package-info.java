/** The memory budget of a node, and the accounts through which consumers reserve from it. */
package dev.fdrepair.core.memory;
