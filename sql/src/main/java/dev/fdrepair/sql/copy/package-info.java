/** COPY's text and CSV formats, as PostgreSQL defines them. */
package dev.fdrepair.sql.copy;
