package dev.fdrepair.storage.load;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.util.List;

/** Two rows of a load have the same primary key. The message omits the key, a cell value. */
public final class DuplicateKeyException extends FdRepairException {
  private final List<Value> key;
  private final long firstSourceTag;
  private final long secondSourceTag;
  private final boolean isUnordered;

  DuplicateKeyException(List<Value> key, long sourceTag, long otherSourceTag) {
    this(key, sourceTag, otherSourceTag, /* isUnordered= */ false);
  }

  DuplicateKeyException(List<Value> key, long sourceTag, long otherSourceTag, boolean isUnordered) {
    super(ErrorCode.DUPLICATE_KEY, "two rows of the load have the same primary key");
    this.key = key;
    this.isUnordered = isUnordered;
    this.firstSourceTag = Math.min(sourceTag, otherSourceTag);
    this.secondSourceTag = Math.max(sourceTag, otherSourceTag);
  }

  public List<Value> getKey() {
    return key;
  }

  /** Whether the key may repeat, but the order of the two rows is ambiguous. */
  public boolean isUnordered() {
    return isUnordered;
  }

  /** Returns the lower of the two rows' source tags. */
  public long getFirstSourceTag() {
    return firstSourceTag;
  }

  public long getSecondSourceTag() {
    return secondSourceTag;
  }
}
