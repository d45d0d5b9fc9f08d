package dev.fdrepair.cli.command;

import java.util.List;

/** The built-in commands. */
public final class Commands {
  private Commands() {}

  /** Returns the command classes in the order of the help page. */
  public static List<Class<?>> listCommands() {
    return List.of(
        RunCommand.class,
        ClusterCommand.class,
        NodeCommand.class,
        BackupCommand.class,
        BackupsCommand.class,
        RestoreCommand.class,
        LoadCommand.class,
        LoadsCommand.class,
        RulesCommand.class,
        TablesCommand.class,
        AlterCommand.class,
        DropCommand.class,
        GetCommand.class,
        PutCommand.class,
        DeleteCommand.class,
        CheckCommand.class,
        RepairCommand.class,
        ScheduleCommand.class,
        PassesCommand.class,
        AbortCommand.class,
        VerifyCommand.class,
        ExportCommand.class,
        ChangesCommand.class,
        LogCommand.class,
        DecisionsCommand.class,
        ExplainCommand.class,
        ReportCommand.class,
        UndoCommand.class,
        AcceptCommand.class,
        RejectCommand.class,
        ExceptionsCommand.class,
        ResolveCommand.class,
        ResolutionsCommand.class);
  }
}
