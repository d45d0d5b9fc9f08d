package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.PassJson;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Cancels the running pass. */
@Command(name = "abort", description = "Cancel the running pass.")
final class AbortCommand extends TableCommand {
  @Override
  int runCommand(FdRepairClient client) {
    Optional<Pass> pass =
        client.getPassClient().abortPass(table).map(PassKind::resolveAbortedApply);
    Map<String, @Nullable Object> json = pass.map(PassJson::toJson).orElseGet(LinkedHashMap::new);
    json.put("aborted", pass.isPresent() && pass.get().getState() == Pass.State.ABORTED);
    terminal.printResult(json, pass.map(PassText::formatPass).orElse("No pass is running."));
    return ExitCodes.SUCCESS;
  }
}
