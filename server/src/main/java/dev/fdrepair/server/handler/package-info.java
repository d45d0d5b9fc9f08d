/**
 * One {@link dev.fdrepair.server.handler.OperationHandler} for each kind of operation. A new kind
 * adds a handler here, and a {@code Stager} that runs on the controller's leader.
 */
package dev.fdrepair.server.handler;
