package dev.fdrepair.sql.session;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.catalog.Catalog;
import dev.fdrepair.sql.fragment.FragmentExecutor;
import dev.fdrepair.sql.plan.PlanContext;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.relation.View;
import dev.fdrepair.sql.type.ArrayText;
import dev.fdrepair.sql.type.DateTimeText;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The session as one statement's planner sees it, and the functions that depend on it. */
final class StatementContext implements PlanContext {
  private final Session session;
  private final MemoryAccount memory;
  private final Supplier<Catalog> catalog;
  private final Supplier<Instant> startTime;

  StatementContext(Session session, Supplier<Instant> startTime) {
    this.session = session;
    this.memory = session.getMemory().getMessageAccount();
    this.catalog = Suppliers.memoize(() -> new Catalog(session.getClient()));
    this.startTime = startTime;
  }

  @Override
  public Relation openRelation(@Nullable String schema, String name) {
    Optional<RelationName> catalogName = Catalog.findName(schema, name);
    if (catalogName.isPresent()) {
      return catalog.get().openRelation(catalogName.get(), getSettings().toMap());
    }
    if (Catalog.isCatalogSchema(schema)) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "relation \"%s.%s\" does not exist", schema, name);
    }
    var relationName =
        new RelationName(requireNonNullElse(schema, RelationName.TABLE_SCHEMA), name);
    if (relationName.equals(new RelationName(RelationName.VIEW_SCHEMA, "changes"))) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "fdrepair.changes has the columns of a table, so select from it alone WHERE table_name = 'table' AND since = 'cursor', or from fdrepair.changes('table', 'cursor')");
    }
    return View.findView(relationName)
        .map(view -> view.openRelation(session.getClient(), memory))
        .orElseGet(() -> session.openReader(session.openTable(relationName)));
  }

  @Override
  public Relation openChanges(String table, @Nullable String cursor) {
    return new ChangeReader(session, table, cursor);
  }

  @Override
  public boolean hasStatementCut() {
    return session.hasStatementCut();
  }

  @Override
  public ZoneId getTimeZone() {
    return getSettings().timeZone();
  }

  @Override
  public FragmentExecutor getExecutor() {
    return session.getExecutor();
  }

  @Override
  public MemoryAccount getMemory() {
    return memory;
  }

  @Override
  public @Nullable String callSessionFunction(String name, List<String> arguments) {
    return switch (name) {
      case "version" ->
          "PostgreSQL " + getSettings().getValue(Setting.SERVER_VERSION) + " (fdrepair)";
      case "current_user", "session_user", "current_role" -> session.getRole().getUserName();
      case "pg_backend_pid" -> Integer.toString(session.getProcessId());
      case "now", "current_timestamp", "transaction_timestamp", "statement_timestamp" ->
          DateTimeText.formatInstant(startTime.get(), getTimeZone());
      case "localtimestamp" ->
          DateTimeText.formatLocal(LocalDateTime.ofInstant(startTime.get(), getTimeZone()));
      case "current_date" -> LocalDate.ofInstant(startTime.get(), getTimeZone()).toString();
      case "current_setting" ->
          readSetting(
              arguments.getFirst(),
              arguments.size() > 1 && SqlType.parseBoolean(arguments.getLast()));
      case "set_config" -> {
        session
            .getTransaction()
            .assignSetting(
                Setting.forName(arguments.getFirst()),
                arguments.get(1),
                SqlType.parseBoolean(arguments.getLast()));
        yield arguments.get(1);
      }
      case "has_table_privilege", "has_schema_privilege", "has_database_privilege" ->
          SqlType.formatBoolean(hasPrivilege(arguments.getLast()));
      case "fdrepair.change_cursor" -> ChangeReader.fetchCursor(session, arguments.getFirst());
      case "fdrepair.split_table" -> splitTable(arguments.getFirst());
      case "fdrepair.locate_split" ->
          TableSplit.parseCondition(arguments.getFirst())
              .locateLeader(session.getClient().getControllerClient());
      default -> catalog.get().callFunction(name, arguments);
    };
  }

  /** Returns an array of one condition per shard. The version stays pinned for the transaction. */
  private String splitTable(String name) {
    session.getTransaction().checkExplicit("fdrepair.split_table");
    OpenTable table = session.openTable(RelationName.ofTable(name));
    session.getTransaction().retainCursor(table);
    TableView version = session.getTransaction().openView(table);
    session.getTransaction().addEndAction(version::close);
    TableView view = version.openCut(Filter.ALL);
    session.getTransaction().addEndAction(view::close);
    return ArrayText.formatElements(
        view.withRequestShards().selectShards(Filter.ALL).stream()
            .<@Nullable String>map(
                shard -> new TableSplit(view.getSelector(shard), shard).formatCondition())
            .toList());
  }

  private @Nullable String readSetting(String name, boolean mayBeMissing) {
    if (name.equals(Transaction.READ_ONLY_PARAMETER)) {
      return session.getTransaction().isReadOnly() ? "on" : "off";
    }
    return mayBeMissing && Setting.findByName(name).isEmpty()
        ? null
        : getSettings().getValue(Setting.forName(name));
  }

  /** A role has the same privileges on every object. */
  private boolean hasPrivilege(String privileges) {
    return Splitter.on(',')
        .trimResults()
        .splitToStream(Ascii.toLowerCase(privileges))
        .anyMatch(privilege ->
            session
                .getRole()
                .includes(
                    switch (privilege) {
                      case "select", "usage", "connect" -> Role.READER;
                      case "insert", "update", "delete" -> Role.WRITER;
                      default -> Role.ADMIN;
                    }));
  }

  private Settings getSettings() {
    return session.getTransaction().getSettings();
  }
}
