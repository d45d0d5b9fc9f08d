/** Moves tasks from slow workers to idle ones. It knows nothing of their content. */
package dev.fdrepair.repair.task;
