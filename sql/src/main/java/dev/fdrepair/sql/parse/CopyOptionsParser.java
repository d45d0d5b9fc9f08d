package dev.fdrepair.sql.parse;

import com.google.common.base.Ascii;
import dev.fdrepair.sql.copy.CopyFormat;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads the end of a COPY: its stream, and options in either of PostgreSQL's two syntaxes. */
final class CopyOptionsParser {
  private final TokenReader reader;
  private final Map<String, String> options = new LinkedHashMap<>();

  CopyOptionsParser(TokenReader reader) {
    this.reader = reader;
  }

  CopyFormat parseFormat(String expectedStream) {
    if (!reader.skip(expectedStream)) {
      throw SqlException.ofUnsupported(
          "COPY with a file or a program on the server",
          "use " + Ascii.toUpperCase(expectedStream) + " or psql's \\copy");
    }
    reader.skip("with");
    if (reader.isAt("(")) {
      reader.readList(this::readListedOption);
    } else {
      while (!reader.isAtEnd()) {
        readKeywordOption();
      }
    }
    return CopyFormat.fromOptions(options);
  }

  private void readListedOption() {
    addOption(
        reader.readName(), reader.isAt(",") || reader.isAt(")") ? "true" : reader.readValue());
  }

  private void readKeywordOption() {
    String name = reader.readName();
    switch (name) {
      case "csv", "binary" -> addOption("format", name);
      case "header" -> addOption(name, "true");
      case "delimiter", "null", "encoding", "quote", "escape" -> {
        reader.skip("as");
        addOption(name, reader.readValue());
      }
      default -> throw SqlException.ofUnsupported("the COPY option " + name);
    }
  }

  private void addOption(String name, String value) {
    if (options.put(name, value) != null) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "the COPY option %s is given more than once", name);
    }
  }
}
