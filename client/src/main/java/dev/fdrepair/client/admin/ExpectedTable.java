package dev.fdrepair.client.admin;

import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/**
 * The table that a caller means by a name. A request fails with TABLE_NOT_FOUND if the name belongs
 * to another table.
 *
 * @param tableId the table's id, or 0 for whichever table has the name
 * @param version unless it is 0, a load or a drop fails with VERSION_EXPIRED at any other version
 */
public record ExpectedTable(long tableId, long version) {
  public static final ExpectedTable ANY = new ExpectedTable(0, 0);

  /** Expects {@code table} at any version. */
  public static ExpectedTable of(TableDescriptor table) {
    return new ExpectedTable(table.getTableId(), 0);
  }

  /** Throws VERSION_EXPIRED if {@code current} has another version than the expected one. */
  public void checkVersion(TableDescriptor current) {
    if (version != 0 && version != current.getVersion()) {
      throw new FdRepairException(
          ErrorCode.VERSION_EXPIRED,
          "the change requires version %d of table \"%s\", but the current version is %d"
              .formatted(version, current.getName(), current.getVersion()));
    }
  }
}
