/**
 * The state of one SQL connection: settings, the transaction, prepared statements and portals. The
 * session's thread owns all of it, except {@link dev.fdrepair.server.sql.session.Cancellation}.
 */
package dev.fdrepair.server.sql.session;
