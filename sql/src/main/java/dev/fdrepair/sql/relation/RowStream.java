package dev.fdrepair.sql.relation;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import dev.fdrepair.core.Value;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rows that are fetched during the iteration, and the action that releases their source. */
public record RowStream(Iterator<List<@Nullable Value>> iterator, Runnable closeAction)
    implements AutoCloseable {
  public static RowStream of(Iterator<List<@Nullable Value>> iterator) {
    return new RowStream(iterator, () -> {});
  }

  public static RowStream of(List<List<@Nullable Value>> rows) {
    return of(rows.iterator());
  }

  public RowStream mapRows(UnaryOperator<List<@Nullable Value>> function) {
    return new RowStream(Iterators.transform(iterator, function::apply), closeAction);
  }

  public RowStream concatRows(RowStream next) {
    return new RowStream(Iterators.concat(iterator, next.iterator), closeAction)
        .withCloseAction(next::close);
  }

  /** Returns a stream that also runs {@code action} when it is closed. */
  public RowStream withCloseAction(Runnable action) {
    return new RowStream(
        iterator,
        () -> {
          closeAction.run();
          action.run();
        });
  }

  public RowStream limitRows(long limit) {
    if (limit == Long.MAX_VALUE) {
      return this;
    }
    return new RowStream(
        new AbstractIterator<>() {
          private long remainingCount = limit;

          @Override
          protected @Nullable List<@Nullable Value> computeNext() {
            return remainingCount-- > 0 && iterator.hasNext() ? iterator.next() : endOfData();
          }
        },
        closeAction);
  }

  @Override
  public void close() {
    closeAction.run();
  }
}
