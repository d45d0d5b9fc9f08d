/** Tables and views as SQL sees them: names, typed columns and filtered reads. */
package dev.fdrepair.sql.relation;
