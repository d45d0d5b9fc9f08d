package dev.fdrepair.sql.catalog;

import com.google.common.base.Splitter;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.type.DefinitionFile;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relation of {@code system-relations.txt}.
 *
 * @param notNullColumns the columns whose default is false, 0 or empty
 */
record SystemRelation(long oid, Columns columns, Set<String> notNullColumns) {
  static final Map<RelationName, SystemRelation> ALL = readRelations();

  List<@Nullable Value> formatRow(CatalogRow row) {
    return SqlType.formatRow(
        columns.getFields().stream()
            .<@Nullable Object>map(field ->
                row.get(field.name()) == null && notNullColumns.contains(field.name())
                    ? getDefault(field.type())
                    : row.get(field.name()))
            .toArray());
  }

  private static Object getDefault(SqlType type) {
    return switch (type.getCategory()) {
      case STRING -> type == SqlType.REGPROC ? "-" : "";
      case BOOLEAN -> false;
      case ARRAY -> List.of();
      default -> 0;
    };
  }

  private static Map<RelationName, SystemRelation> readRelations() {
    Map<RelationName, SystemRelation> relations = new LinkedHashMap<>();
    for (String definition :
        DefinitionFile.readDefinitions(SystemRelation.class, "system-relations.txt")) {
      List<String> words = Splitter.on(' ').splitToList(definition);
      List<Field> fields = new ArrayList<>();
      Set<String> notNullColumns = new HashSet<>();
      for (String column : words.subList(3, words.size())) {
        List<String> parts = Splitter.onPattern("[:!]").splitToList(column);
        fields.add(new Field(parts.get(0), SqlType.findByName(parts.get(1)).orElseThrow()));
        if (column.contains("!")) {
          notNullColumns.add(parts.get(0));
        }
      }
      relations.put(
          new RelationName(words.get(0), words.get(1)),
          new SystemRelation(Long.parseLong(words.get(2)), Columns.ofView(fields), notNullColumns));
    }
    return relations;
  }
}
