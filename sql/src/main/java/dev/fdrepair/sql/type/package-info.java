/** The values, types and errors that all parts of the SQL server share. */
package dev.fdrepair.sql.type;
