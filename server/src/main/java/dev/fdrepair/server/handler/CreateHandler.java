package dev.fdrepair.server.handler;

/** Creates an empty table. The marker creates its stores, and the commit makes it visible. */
final class CreateHandler implements OperationHandler {}
