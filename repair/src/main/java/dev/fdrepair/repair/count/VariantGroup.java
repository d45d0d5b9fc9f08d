package dev.fdrepair.repair.count;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.CountMessage.VariantDelta;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.screen.TallyFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A group as its distinct tuples of values, each with a tally and the addresses of its rows. */
final class VariantGroup implements ResolvedGroup {
  private static final int MAX_LINEAR_SEARCH_SIZE = 8;

  private final List<Variant> variants = new ArrayList<>(2);
  private @Nullable Map<Tuple, Variant> variantsByValues;
  private @Nullable GroupSummary cachedSummary;

  private static final class Variant {
    final Tuple values;
    Tally tally;

    /** A superset: the holder of an address skips the rows that have left it. */
    final List<RowAddress> addresses = new ArrayList<>(1);

    Variant(Tuple values, Tally tally) {
      this.values = values;
      this.tally = tally;
    }
  }

  void addDelta(VariantDelta delta) {
    cachedSummary = null;
    Variant variant = findVariant(delta.values());
    if (variant == null) {
      variant = new Variant(delta.values(), delta.tally());
      variants.add(variant);
      if (variantsByValues != null) {
        variantsByValues.put(variant.values, variant);
      }
    } else {
      variant.tally = variant.tally.addTally(delta.tally());
    }
    if (delta.address() != null) {
      variant.addresses.add(delta.address());
    }
  }

  /** Returns the addresses of the rows whose values satisfy {@code isSelected}. */
  List<RowAddress> selectAddresses(Predicate<Tuple> isSelected) {
    List<RowAddress> addresses = new ArrayList<>();
    for (Variant variant : variants) {
      if (variant.tally.rowCount() > 0 && isSelected.test(variant.values)) {
        addresses.addAll(variant.addresses);
      }
    }
    return addresses;
  }

  @Override
  public boolean isViolated(GroupingContext context) {
    removeEmptyVariants(context.getTallyFormat());
    int heldVariantCount = 0;
    for (Variant variant : variants) {
      long rowCount = variant.tally.rowCount();
      checkState(rowCount >= 0, "a variant has the negative row count %s", rowCount);
      heldVariantCount += Long.signum(rowCount);
    }
    return heldVariantCount > 1;
  }

  @Override
  public GroupSummary getSummary(GroupingContext context) {
    if (cachedSummary == null) {
      cachedSummary = summarizeVariants(context.getValueColumns(), context.getTallyFormat());
    }
    return cachedSummary;
  }

  /** Summarizes variants whose tuples hold the cells of {@code columns}. */
  GroupSummary summarizeVariants(List<Integer> columns, TallyFormat format) {
    removeEmptyVariants(format);
    Tally total = format.createTally(0, 0);
    List<@Nullable Value[]> cellsByVariant = new ArrayList<>(variants.size());
    for (Variant variant : variants) {
      total = total.addTally(variant.tally);
      cellsByVariant.add(variant.values.decodeCells(columns.size()));
    }
    @Nullable ColumnSummary[] mixedColumns = new ColumnSummary[columns.size()];
    for (int position = 0; position < mixedColumns.length; position++) {
      int column = columns.get(position);
      if (!isUniform(cellsByVariant, position) || format.getPreferredColumns().contains(column)) {
        mixedColumns[position] =
            countValues(cellsByVariant, position).summarizeColumn(column, format);
      }
    }
    @Nullable Value[] uniformValues = new Value[columns.size()];
    if (total.rowCount() > 0) {
      uniformValues = cellsByVariant.getFirst();
    }
    return new GroupSummary(total.rowCount(), total.weight(), columns, mixedColumns, uniformValues);
  }

  private void removeEmptyVariants(TallyFormat format) {
    // A variant without rows still holds the recencies of its snapshot cells.
    if (format.getPreferredColumns().isEmpty()
        && variants.removeIf(variant -> variant.tally.rowCount() == 0)) {
      variantsByValues = null;
    }
  }

  private ValueHistogram countValues(List<@Nullable Value[]> cellsByVariant, int position) {
    var histogram = new ValueHistogram();
    for (int i = 0; i < variants.size(); i++) {
      histogram.addTally(cellsByVariant.get(i)[position], variants.get(i).tally);
    }
    return histogram;
  }

  private static boolean isUniform(List<@Nullable Value[]> cellsByVariant, int position) {
    for (int i = 1; i < cellsByVariant.size(); i++) {
      if (!Objects.equals(cellsByVariant.get(i)[position], cellsByVariant.getFirst()[position])) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Variant findVariant(Tuple values) {
    if (variants.size() <= MAX_LINEAR_SEARCH_SIZE) {
      for (Variant variant : variants) {
        if (variant.values.equals(values)) {
          return variant;
        }
      }
      return null;
    }
    if (variantsByValues == null) {
      variantsByValues = new HashMap<>();
      for (Variant variant : variants) {
        variantsByValues.put(variant.values, variant);
      }
    }
    return variantsByValues.get(values);
  }
}
