/** The interface through which the workers of a job communicate. */
package dev.fdrepair.core.exchange;
