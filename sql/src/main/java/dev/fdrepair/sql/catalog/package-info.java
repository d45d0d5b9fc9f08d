/** The relations and functions of {@code pg_catalog} and {@code information_schema}. */
package dev.fdrepair.sql.catalog;
