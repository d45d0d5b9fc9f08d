package dev.fdrepair.cli.result;

import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.admin.Resolutions;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.RuleSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One resolution, as {@code resolutions} shows it.
 *
 * @param inactiveReason why passes under the current rules do not apply it, or null if they do
 */
public record ResolutionView(
    int pass,
    String time,
    String rule,
    List<String> key,
    String value,
    @Nullable String inactiveReason) {
  public static ResolutionView of(Resolution resolution, RuleSet rules, Schema schema) {
    return new ResolutionView(
        resolution.getPass(),
        TerminalText.formatTime(resolution.getTimeMillis()),
        resolution.getRule(),
        List.copyOf(resolution.getKeyList()),
        resolution.getValue(),
        Resolutions.findObstacle(resolution, rules, schema).orElse(null));
  }
}
