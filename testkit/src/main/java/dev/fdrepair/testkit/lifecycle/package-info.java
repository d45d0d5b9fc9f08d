/**
 * A workload for the whole life of a table. The table is repeatedly created, loaded, repaired on a
 * schedule under chained rules, scanned and dropped, while long-lived SQL sessions commit
 * transactions to it.
 */
package dev.fdrepair.testkit.lifecycle;
