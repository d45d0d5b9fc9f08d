/** Medical claims: a table whose rows join several independent entities. */
package dev.fdrepair.workload.claims;
