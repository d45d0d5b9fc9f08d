package dev.fdrepair.workload.random;

import static dev.fdrepair.workload.random.Draws.drawItem;
import static dev.fdrepair.workload.random.Draws.drawLogUniform;
import static dev.fdrepair.workload.random.Draws.drawOptional;
import static dev.fdrepair.workload.random.Draws.hashKey;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The drawn entities, columns and rules of a {@link RandomWorkload}, which define its clean table.
 * Not modified after construction. The order of the draws determines the table that a seed gives.
 */
final class RandomSchema {
  private static final List<String> ENTITY_NAMES =
      List.of(
          "order",
          "customer",
          "household",
          "account",
          "product",
          "store",
          "agent",
          "supplier",
          "district",
          "carrier");
  private static final List<Format> KEY_FORMATS =
      List.of(Format.IDENTIFIER, Format.NAME, Format.EMAIL, Format.STREET);
  private static final List<Format> UNBOUNDED_ATTRIBUTE_FORMATS =
      List.of(Format.NAME, Format.EMAIL, Format.STREET, Format.NUMBER, Format.AMOUNT);
  private static final List<Format> ATTRIBUTE_FORMATS =
      Stream.concat(UNBOUNDED_ATTRIBUTE_FORMATS.stream(), Stream.of(Format.DATE)).toList();
  private static final int MAX_DATE_CARDINALITY = 30_000;
  private static final int MAX_CATEGORY_CARDINALITY = 100;

  final Entity rowEntity;

  /** Every entity except {@link #rowEntity}. */
  final List<Entity> entities = new ArrayList<>();

  final List<Column> columns = new ArrayList<>();
  final RandomRules rules;
  final Column feed;
  final int feedCount;
  final @Nullable Column placeholderColumn;

  /** For schema draws only, whose number must not depend on the row count. */
  private final SplittableRandom random;

  /** The columns that have few values and no NULL. */
  private final List<Column> categories = new ArrayList<>();

  RandomSchema(SplittableRandom random, int rowCount) {
    this.random = random;
    rules = new RandomRules(random);
    rowEntity = new Entity("row", IntStream.range(0, rowCount).toArray(), 1);
    addColumn(rowEntity, "id", Format.NUMBER, row -> row);
    int minColumnCount = random.nextInt(12, 61);
    for (int i = Math.clamp(minColumnCount / random.nextInt(4, 8), 3, 10); i > 0; i--) {
      addHierarchyEntity();
    }
    feedCount = random.nextInt(8, 41);
    long salt = random.nextLong();
    feed = addColumn(rowEntity, "feed", Format.SERIAL, i -> (int) (feedCount * hashKey(salt, i)));
    placeholderColumn = random.nextDouble() < 0.35 ? addPlaceholderColumn(salt + 1) : null;
    if (random.nextDouble() < 0.3) {
      addPathEntities();
    }
    while (categories.size() < 2) {
      addAttribute(drawItem(random, entities), random.nextInt(3, 30), 0);
    }
    for (int i = random.nextInt(2 + minColumnCount / 16); i > 0; i--) {
      addCompositeEntity("rate" + i);
    }
    addAttributes(minColumnCount);
    rules.declareKeyRules(entities, placeholderColumn);
  }

  /** Adds a parent to a random child. Nesting it in an ancestor of child creates a second path. */
  private void addHierarchyEntity() {
    List<Entity> children =
        Stream.concat(Stream.of(rowEntity), entities.stream())
            .filter(entity -> entity.nominalSize < 2_000)
            .toList();
    boolean extendsChain = entities.size() < 2 || random.nextInt(3) == 0;
    Entity child = extendsChain ? children.getLast() : drawItem(random, children);
    List<Entity> scopes =
        child.parents.stream()
            .flatMap(Entity::getAncestors)
            .filter(entity -> entity.nominalSize > 3 * child.nominalSize)
            .toList();
    Entity scope = !scopes.isEmpty() && random.nextDouble() < 0.7 ? drawItem(random, scopes) : null;
    double maxFanIn = (scope == null ? 8_000 : scope.nominalSize / 2) / child.nominalSize;
    double fanInLimit = entities.isEmpty() || random.nextInt(3) == 0 ? 10 : 400;
    double fanIn = drawLogUniform(random, 1.3, Math.min(maxFanIn, fanInLimit));
    int[] groups = child.drawGroups(scope, fanIn, random);
    Entity entity = addParent(ENTITY_NAMES.get(entities.size()), child, fanIn, groups);
    if (scope != null) {
      entity.parents.add(scope);
    }
    if (random.nextDouble() < 0.35) {
      Format format = drawItem(random, KEY_FORMATS);
      entity.keys.add(List.of(addColumn(entity, entity.name + "_key", format, i -> i)));
    }
  }

  private Entity addParent(String name, Entity child, double fanIn, int[] groups) {
    int[] instanceByRow = Arrays.stream(child.instanceByRow).map(i -> groups[i]).toArray();
    var entity = new Entity(name, instanceByRow, child.nominalSize * fanIn);
    Format format = random.nextBoolean() ? Format.SERIAL : Format.IDENTIFIER; // dense or sparse
    entity.keys.add(List.of(addColumn(entity, name + "_id", format, i -> i)));
    child.parents.add(entity);
    entities.add(entity);
    return entity;
  }

  private Column addPlaceholderColumn(long salt) {
    Entity entity = drawItem(random, entities.subList(0, 2));
    double nullRate = drawLogUniform(random, 0.02, 0.1);
    Column column =
        addColumn(
            entity,
            entity.name + "_phone",
            Format.IDENTIFIER,
            instance -> hashKey(salt, instance) < nullRate ? -1 : instance);
    entity.keys.add(List.of(column));
    return column;
  }

  /** Adds two rules for route_id whose groups overlap by half, so each class is a path graph. */
  private void addPathEntities() {
    Entity child = random.nextBoolean() ? rowEntity : entities.getFirst();
    double pathLength = drawLogUniform(random, 20, 1_000);
    Entity route =
        addParent("route", child, pathLength, child.drawGroups(null, pathLength, random));
    child.parents.remove(route);
    int groupSize = random.nextInt(2, 7);
    Collection<List<Integer>> paths = child.partitionInstances(route, random.split());
    for (String name : List.of("pickup", "delivery")) {
      int offset = name.equals("pickup") ? 0 : groupSize / 2;
      int[] groups = new int[child.instanceCount];
      int group = -1;
      for (List<Integer> members : paths) {
        for (int i = 0; i < members.size(); i++) {
          groups[members.get(i)] = i == 0 || i % groupSize == offset ? ++group : group;
        }
      }
      Entity stop = addParent(name, child, groupSize, groups);
      stop.parents.add(route);
      rules.addRule(stop.keys.getFirst(), route.columns, 1);
    }
  }

  /** Adds an entity whose primary key is 2 or 3 existing columns. */
  private void addCompositeEntity(String name) {
    List<Column> key = new ArrayList<>();
    Entity owner = drawItem(random, entities);
    if (owner.nominalSize > 20) { // a smaller owner would make key nearly unique per row
      key.add(owner.columns.getFirst());
    }
    Collections.shuffle(categories, random);
    int keySize = random.nextInt(4) == 0 ? 3 : 2;
    categories.stream().limit(keySize - key.size()).forEach(key::add);
    Map<List<Integer>, Integer> instances = new HashMap<>();
    int[] instanceByRow = new int[rowEntity.instanceCount];
    Arrays.setAll(
        instanceByRow,
        row ->
            instances.computeIfAbsent(
                key.stream().map(column -> column.getCode(row)).toList(), _ -> instances.size()));
    var entity = new Entity(name, instanceByRow, Double.NaN);
    entity.keys.add(key.stream().sorted(Comparator.comparingInt(Column::index)).toList());
    entities.add(entity);
    addAttribute(entity, (int) drawLogUniform(random, 3, 5_000), 0);
    if (random.nextInt(4) == 0) {
      entity.keys.add(List.of(addColumn(entity, name + "_key", Format.SERIAL, i -> i)));
    }
  }

  private void addAttributes(int minColumnCount) {
    for (int i = 0; columns.size() < minColumnCount; i++) {
      Entity entity = i < entities.size() ? entities.get(i) : drawAttributeOwner();
      double cardinality =
          random.nextBoolean() ? drawLogUniform(random, 2, 30) : drawLogUniform(random, 30, 5e5);
      addAttribute(entity, (int) cardinality, drawOptional(random, 0.15, 0.02, 0.7));
    }
  }

  private Entity drawAttributeOwner() {
    return random.nextInt(8) == 0 ? rowEntity : drawItem(random, entities);
  }

  private void addAttribute(Entity entity, int cardinality, double nullRate) {
    Format format =
        drawItem(
            random,
            cardinality > MAX_DATE_CARDINALITY ? UNBOUNDED_ATTRIBUTE_FORMATS : ATTRIBUTE_FORMATS);
    String name = entity.name + "_" + format.name().toLowerCase(Locale.ROOT) + columns.size();
    double skew = 1 + drawOptional(random, 0.6, 0.5, 4);
    long salt = random.nextLong();
    IntUnaryOperator encoder =
        instance ->
            hashKey(salt, instance) < nullRate
                ? -1
                : (int) (cardinality * StrictMath.pow(hashKey(salt + 1, instance), skew));
    Column column = addColumn(entity, name, format, encoder);
    if (cardinality <= MAX_CATEGORY_CARDINALITY && nullRate == 0) {
      categories.add(column);
    }
  }

  private Column addColumn(Entity entity, String name, Format format, IntUnaryOperator encoder) {
    var column = new Column(columns.size(), name, entity, format, encoder);
    columns.add(column);
    entity.columns.add(column);
    return column;
  }
}
