package dev.fdrepair.cli.command;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.formats.io.TextFiles;
import java.nio.charset.Charset;
import java.nio.file.Path;

/** The text of a rules file. */
record RulesFile(Path path, String text) {
  /** Reads {@code path}. A decoding error tells the user to pass {@code encodingOption}. */
  static RulesFile readFile(Path path, Charset encoding, String encodingOption) {
    return new RulesFile(
        path, TextFiles.readText(path, encoding, TextFiles.getEncodingHint(encodingOption)));
  }

  /** Validates the text on the client, where an error can name the file. */
  @CanIgnoreReturnValue
  RuleSet checkRules(Schema schema) {
    RuleSet ruleSet = RulesParser.parseRules(path.toString(), text, schema);
    if (ruleSet.rules().isEmpty()) {
      throw new FdRepairException(
          ErrorCode.INVALID_RULES, path + ": expected at least one rule, such as `zip -> city`");
    }
    return ruleSet;
  }
}
