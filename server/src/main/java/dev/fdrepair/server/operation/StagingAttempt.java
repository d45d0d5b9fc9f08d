package dev.fdrepair.server.operation;

import dev.fdrepair.core.Progress;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.function.Consumer;

/**
 * One attempt to stage an operation's change.
 *
 * @param operation the record directly after the attempt started, which has the attempt's number
 * @param table the table at the same moment
 * @param isInherited whether an earlier leader started this attempt, whose work may still be
 *     running
 * @param cancellation fires on an abort, at the operation's deadline and when the leadership ends
 * @param progressListener receives what the attempt is doing or waiting for, on any thread
 */
public record StagingAttempt(
    OperationRecord operation,
    TableRecord table,
    boolean isInherited,
    Leadership leadership,
    Cancellation cancellation,
    Consumer<Progress> progressListener) {}
