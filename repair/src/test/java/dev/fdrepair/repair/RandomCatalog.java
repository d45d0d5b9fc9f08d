package dev.fdrepair.repair;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.provider.Arguments;

/**
 * A table under {@code item -> label, name}, to which a test adds the items that it examines. The
 * seed determines the number of items, rows and sources, and the values.
 */
final class RandomCatalog {
  /** The kinds of value in {@code label}. */
  enum LabelKind {
    CATEGORY,
    TEXT,
    CODE,
    PRICE
  }

  /** Tests use the sources below this one, which omits a third of the names if it is noisy. */
  static final int NOISY_SOURCE = 5;

  private static final int SEED_COUNT = 2;
  private static final String SYLLABLES = "bacedifoguhakelimonuparesitovuwa";

  final SplittableRandom random;
  final VersionedTable table;
  private final LabelKind kind;
  private final List<String> categories = new ArrayList<>();
  private final Set<String> drawnLabels = new HashSet<>();
  private int itemCount;

  RandomCatalog(long seed, LabelKind kind, String... directives) {
    this.kind = kind;
    random = new SplittableRandom(seed * LabelKind.values().length + kind.name().hashCode());
    table =
        new VersionedTable(
            "item label name source day", "item -> label, name", String.join("\n", directives));
    for (int count = random.nextInt(3, 30); count > 0; count--) {
      categories.add(drawText());
    }
  }

  /**
   * Adds some hundred items of up to 6 rows.
   *
   * @param hasNoisySource whether errors reveal the source column to the pass
   */
  void addBackground(boolean hasNoisySource) {
    addBackground(hasNoisySource, UnaryOperator.identity());
  }

  /** Like {@link #addBackground(boolean)}, where source 0 applies {@code format} to each label. */
  void addBackground(boolean hasNoisySource, UnaryOperator<String> format) {
    for (int count = random.nextInt(300, 600); count > 0; count--) {
      String label = drawLabel();
      String name = drawText();
      itemCount++;
      for (int rowCount = random.nextInt(1, 7); rowCount > 0; rowCount--) {
        int source = random.nextInt(NOISY_SOURCE + 1);
        boolean isOmitted = hasNoisySource && source == NOISY_SOURCE && random.nextInt(3) == 0;
        addRow(source == 0 ? format.apply(label) : label, isOmitted ? "-" : name, source);
      }
    }
  }

  /** Adds an item with one row for each of {@code labels}, and returns the indexes of its rows. */
  List<Integer> addItem(List<String> labels, IntUnaryOperator sourceByIndex) {
    int firstRow = table.getRowCount();
    String name = drawText();
    itemCount++;
    for (int index = 0; index < labels.size(); index++) {
      addRow(labels.get(index), name, sourceByIndex.applyAsInt(index));
    }
    return IntStream.range(firstRow, table.getRowCount()).boxed().toList();
  }

  List<String> listLabels(List<Integer> rows) {
    return rows.stream().map(row -> table.getCell(row, "label")).toList();
  }

  /** Draws a label of the column's kind. The first category is by far the most frequent. */
  String drawLabel() {
    return kind == LabelKind.CATEGORY
        ? categories.get((int) (Math.pow(random.nextDouble(), 4) * categories.size()))
        : drawNewLabel();
  }

  /** Draws a well-formed label that no row has. */
  String drawNewLabel() {
    String label;
    do {
      label =
          switch (kind) {
            case CATEGORY, TEXT -> drawText();
            case CODE -> "Kx" + random.nextInt(1000, 10_000) + "-" + random.nextInt(100, 1000);
            case PRICE -> random.nextInt(100, 10_000) + "." + random.nextInt(11, 100);
          };
    } while (!drawnLabels.add(label));
    return label;
  }

  /** Returns the category that most rows have, or a label of another kind. */
  String drawFrequentLabel() {
    return kind == LabelKind.CATEGORY ? categories.getFirst() : drawNewLabel();
  }

  private void addRow(String label, String name, int source) {
    int day = table.getRowCount() * 7919 % 1000;
    table.addRows("I%d %s %s S%d %d-01-15".formatted(itemCount, label, name, source, 1100 + day));
  }

  private String drawText() {
    return drawWord() + "-" + drawWord();
  }

  private String drawWord() {
    var word = new StringBuilder();
    for (int count = random.nextInt(3, 6); count > 0; count--) {
      int start = 2 * random.nextInt(SYLLABLES.length() / 2);
      word.append(SYLLABLES, start, start + 2);
    }
    return word.substring(0, 1).toUpperCase(Locale.ROOT) + word.substring(1);
  }

  /** Returns the arguments (seed, kind) of a parameterized test. */
  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      for (LabelKind kind : LabelKind.values()) {
        cases.add(Arguments.of(seed, kind));
      }
    }
    return cases;
  }
}
