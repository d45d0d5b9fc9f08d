/** Builds the patches that reject decisions or delete exceptions. */
package dev.fdrepair.storage.review;
