/** Records and checks writes of several shards, beside passes, loads and reads of several rows. */
package dev.fdrepair.testkit.transaction;
