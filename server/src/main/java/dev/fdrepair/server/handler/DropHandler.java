package dev.fdrepair.server.handler;

/** Removes a table. */
final class DropHandler implements OperationHandler {
  @Override
  public boolean acceptsLaggingShards() {
    return true;
  }

  @Override
  public boolean removesTable() {
    return true;
  }
}
