package dev.fdrepair.core.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.fdrepair.core.EditDistance;
import dev.fdrepair.core.Schema;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Resolves a rules file's column names: exactly, or else ignoring letter case if unambiguous. */
final class ColumnResolver {
  private static final int MAX_COMPARED_DISTANCE = 32;

  private final Schema schema;
  private final ListMultimap<String, Integer> columnsByLowerCaseName = ArrayListMultimap.create();

  ColumnResolver(Schema schema) {
    this.schema = schema;
    for (int column = 0; column < schema.getColumnCount(); column++) {
      columnsByLowerCaseName.put(toLowerCase(schema.getColumnName(column)), column);
    }
  }

  /** Consumes a column name and returns the column's index. */
  int readColumn(LineScanner line) {
    Token token = line.readToken();
    if (!token.isName()) {
      throw line.createSyntaxError(token, "a column name");
    }
    List<Integer> matches = columnsByLowerCaseName.get(toLowerCase(token.text()));
    for (int column : matches) {
      if (matches.size() == 1 || schema.getColumnName(column).equals(token.text())) {
        return column;
      }
    }
    String name = LineScanner.describeToken(token);
    if (matches.isEmpty()) {
      String nearestName = RulesFormatter.formatName(findNearestName(token.text()));
      throw line.createError(
          token.offset(), "unknown column " + name + "; the nearest name is " + nearestName);
    }
    List<String> names = matches.stream().map(schema::getColumnName).toList();
    throw line.createError(
        token.offset(), "ambiguous column " + name + "; use the letter case of one of " + names);
  }

  private String findNearestName(String name) {
    byte[] bytes = toLowerCase(name).getBytes(UTF_8);
    return Collections.min(
        schema.columnNames(),
        Comparator.comparingInt(candidate ->
            EditDistance.computeDistance(
                bytes, toLowerCase(candidate).getBytes(UTF_8), MAX_COMPARED_DISTANCE)));
  }

  private static String toLowerCase(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
