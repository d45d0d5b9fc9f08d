/**
 * The state of one SQL connection: settings, the transaction, prepared statements and portals. The
 * session's thread owns all of it, except {@link dev.fdrepair.sql.session.Cancellation}.
 */
package dev.fdrepair.sql.session;
