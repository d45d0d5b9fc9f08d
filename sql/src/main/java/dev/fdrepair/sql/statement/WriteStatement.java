package dev.fdrepair.sql.statement;

import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.type.Datum;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** INSERT, UPDATE or DELETE. */
public sealed interface WriteStatement extends Statement permits InsertStatement, ChangeStatement {
  WriteTarget target();

  /** Returns the command tag without its row count. */
  String getCommand();

  /**
   * Makes the changes in the transaction, and returns their number.
   *
   * @param returning null, or what receives each changed row
   */
  int writeRows(
      Session session, List<Datum> arguments, OpenTable table, @Nullable ReturnedRows returning);

  @Override
  default Result execute(Session session, List<Datum> arguments) {
    int rowCount =
        session.runAtomically(() -> writeRows(session, arguments, openTable(session), null));
    return new Result.Completion(getCommand() + " " + rowCount);
  }

  default OpenTable openTable(Session session) {
    session.checkWriteAccess(getCommand().replace(" 0", ""), Role.WRITER);
    return session.openTable(target().name());
  }
}
