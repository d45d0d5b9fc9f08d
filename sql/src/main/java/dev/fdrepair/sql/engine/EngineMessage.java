package dev.fdrepair.sql.engine;

/**
 * The messages on a query's socket. The node sends the query first. From then on, exactly one side
 * is waiting for the other. The node ends a query at any point by closing its side of the socket.
 */
enum EngineMessage {
  /** From the engine, without a response: it now obeys a cancellation of the query's id. */
  ACCEPTED,
  /** From the engine, without a response: an input's index and the required columns. */
  OPEN_INPUT,
  /**
   * From the engine: the number of an opened input. The response is any number of BATCH, and END.
   * It has none only at the input's end.
   */
  READ_BATCH,
  /** From the engine: a function's name and argument lists. Each gets RESULT or NODE_FAILURE. */
  CALL_FUNCTION,
  /** From the engine: some rows of the result, possibly none. The response is NEXT_ROWS. */
  ROWS,
  /** From the engine: the SQLSTATE and message that end the query. */
  FAILURE,
  BATCH,
  RESULT,
  NEXT_ROWS,
  /** From the node, a function has failed. From the engine, that failure ends the query. */
  NODE_FAILURE,
  /** Ends a response to READ_BATCH, or the result. */
  END
}
