package dev.fdrepair.workload.claims;

import static dev.fdrepair.core.Hashes.combineHashes;
import static dev.fdrepair.core.Hashes.mixBits;
import static dev.fdrepair.workload.claims.ClaimsSchema.CLAIM;

import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.KeyedRandom;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.TextErrors;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.WorkloadParameters;
import dev.fdrepair.workload.claims.ClaimsSchema.Column;
import dev.fdrepair.workload.claims.ClaimsSchema.EntityType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Medical claims. Each joins a member, a provider, a facility, a drug, a diagnosis and a procedure,
 * none of which determines another. Seven keys have an equivalent key, and chains have up to five
 * rules. Most claims of a member name one provider, and most claims of a provider arrive through
 * one of 30 feeds, so an error in a feed's copy of an entity can hold the majority. Immutable.
 *
 * <p>Parameters:
 *
 * <ul>
 *   <li>{@code error-rate} (0.01): share of rows with an error.
 *   <li>{@code repeated-share} (0.3): share of those rows whose error is on all rows that their
 *       feed has for one entity.
 * </ul>
 */
public final class ClaimsWorkload implements Workload {
  /** The column {@code ssn} has nine digits. */
  private static final long MAX_ROW_COUNT = 5_000_000_000L;

  private static final double USUAL_PROVIDER_PROBABILITY = 0.6;
  private static final double USUAL_FEED_PROBABILITY = 0.6;

  // Lower salts are the indexes of the entity types.
  private static final int USUAL_PROVIDER_SALT = 40;
  private static final int USUAL_FEED_SALT = 41;
  private static final int CELL_SALT = 42;
  private static final int ERROR_OCCURRENCE_SALT = 43;
  private static final int ERROR_CONTENT_SALT = 44;

  private final long rowCount;
  private final KeyedRandom random;
  private final Schema schema;
  private final String rulesText;
  private final EntityType[] types;
  private final Column[] columns;
  private final int feedType;
  private final int memberType;
  private final int providerType;

  /** The types that a claim refers to directly, except the feed. */
  private final int[] dimensions;

  private final double independentErrorRate;
  private final double repeatedErrorRate;

  private enum ErrorKind {
    TYPO(35),
    OTHER_VALID_VALUE(55),
    MISSING_VALUE(67),
    PLACEHOLDER(75),
    OTHER_FORMAT(85),
    /** All cells of one entity type come from another entity, except the key. */
    WRONG_LOOKUP(100);

    private final int cumulativePercent;

    ErrorKind(int cumulativePercent) {
      this.cumulativePercent = cumulativePercent;
    }

    static ErrorKind fromPercentile(int percentile) {
      return Arrays.stream(values())
          .filter(kind -> percentile < kind.cumulativePercent)
          .findFirst()
          .orElseThrow();
    }
  }

  private record RowError(int column, ErrorKind kind, boolean isRepeated, long seed) {}

  public ClaimsWorkload(WorkloadParameters parameters) {
    rowCount = parameters.getRowCount(MAX_ROW_COUNT);
    random = new KeyedRandom(parameters.getSeed());
    var claims = new ClaimsSchema(rowCount);
    schema =
        Schema.of(
            claims.getColumns().stream().map(Column::name).toList(), List.of("id"), List.of());
    rulesText = claims.getRulesText();
    types = claims.getTypes().toArray(EntityType[]::new);
    columns = claims.getColumns().toArray(Column[]::new);
    feedType = claims.getTypeIndex("feed");
    memberType = claims.getTypeIndex("member_id");
    providerType = claims.getTypeIndex("npi");
    dimensions =
        IntStream.range(memberType, types.length)
            .filter(type -> types[type].referrer() == CLAIM)
            .toArray();
    double errorRate = parameters.getFraction("error-rate", 0.01);
    repeatedErrorRate = errorRate * parameters.getFraction("repeated-share", 0.3);
    independentErrorRate = errorRate - repeatedErrorRate;
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public String getRulesText() {
    return rulesText;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public void generateCleanRow(long id, RowBuffer row) {
    writeRow(findEntities(id), row);
  }

  @Override
  public void generateDirtyRow(long id, RowBuffer row) {
    long[] entities = findEntities(id);
    writeRow(entities, row);
    RowError error = findError(entities);
    if (error != null) {
      injectError(error, row);
    }
  }

  @Override
  public String getErrorType(long id, int column) {
    RowError error = findError(findEntities(id));
    return error == null
        ? "no error"
        : (error.isRepeated() ? "repeated " : "") + error.kind().name().toLowerCase(Locale.ROOT);
  }

  /** Returns the index of the claim's entity of each type. */
  private long[] findEntities(long id) {
    long[] entities = new long[types.length];
    entities[CLAIM] = id;
    boolean hasUsualProvider =
        random.drawDouble(USUAL_PROVIDER_SALT, id) < USUAL_PROVIDER_PROBABILITY;
    for (int type = CLAIM + 1; type < types.length; type++) {
      int referrer = type == providerType && hasUsualProvider ? memberType : types[type].referrer();
      entities[type] = drawEntity(type, entities[referrer]);
    }
    if (random.drawDouble(USUAL_FEED_SALT, id) < USUAL_FEED_PROBABILITY) {
      entities[feedType] = drawEntity(feedType, entities[providerType]);
    }
    return entities;
  }

  private long drawEntity(int type, long referrer) {
    long hash = random.drawLong(type, referrer) >>> 1;
    long count = types[type].entityCount();
    return type == memberType ? hash % count : CellFormat.scaleWithSkew(hash, count);
  }

  private void writeRow(long[] entities, RowBuffer row) {
    row.clear();
    for (int index = 0; index < columns.length; index++) {
      long entity = entities[columns[index].type()];
      long hash = random.drawLong(CELL_SALT, entity * columns.length + index) >>> 1;
      columns[index].format().appendCell(row, entity, hash);
      row.endCell();
    }
  }

  /** Every fifth feed has six times the error rate of the others. */
  private @Nullable RowError findError(long[] entities) {
    long feed = entities[feedType];
    double feedFactor = feed % 5 == 1 ? 3 : 0.5;
    for (int dimension : dimensions) {
      long copyKey = combineHashes(combineHashes(mixBits(dimension), feed), entities[dimension]);
      if (random.drawDouble(ERROR_OCCURRENCE_SALT, copyKey)
          < feedFactor * repeatedErrorRate / dimensions.length) {
        return drawError(copyKey, dimension);
      }
    }
    long id = entities[CLAIM];
    return random.drawDouble(ERROR_OCCURRENCE_SALT, id) < feedFactor * independentErrorRate
        ? drawError(id, CLAIM)
        : null;
  }

  /** Draws an error in a column of {@code dimension}, or for CLAIM in any column of a rule. */
  private RowError drawError(long key, int dimension) {
    var errorRandom = new SplittableRandom(random.drawLong(ERROR_CONTENT_SALT, key));
    int[] candidates =
        IntStream.range(0, columns.length)
            .filter(index ->
                dimension == CLAIM
                    ? columns[index].type() >= memberType
                    : types[columns[index].type()].dimension() == dimension)
            .toArray();
    return new RowError(
        candidates[errorRandom.nextInt(candidates.length)],
        ErrorKind.fromPercentile(errorRandom.nextInt(100)),
        dimension != CLAIM,
        errorRandom.nextLong());
  }

  private void injectError(RowError error, RowBuffer row) {
    var errorRandom = new SplittableRandom(error.seed());
    String[] cells = row.toStrings();
    generateCleanRow(errorRandom.nextLong(rowCount), row);
    String[] donor = row.toStrings();
    int column = error.column();
    switch (error.kind()) {
      case TYPO -> cells[column] = TextErrors.addTypo(cells[column], errorRandom);
      case OTHER_VALID_VALUE -> cells[column] = donor[column];
      case MISSING_VALUE -> cells[column] = "";
      case PLACEHOLDER -> cells[column] = createPlaceholder(cells[column]);
      case OTHER_FORMAT -> cells[column] = changeFormat(cells[column]);
      case WRONG_LOOKUP -> {
        int type = columns[column].type();
        int index = schema.getColumnIndex(types[type].keyName()) + 1;
        for (; index < columns.length && columns[index].type() == type; index++) {
          cells[index] = donor[index];
        }
      }
    }
    row.setCells(cells);
  }

  private static String createPlaceholder(String value) {
    String nines = value.replaceAll("[0-8]", "9");
    return nines.contains("9") ? nines : "UNKNOWN";
  }

  private static String changeFormat(String value) {
    String changed = value.toUpperCase(Locale.ROOT).replaceAll("^0+|[()-]", "");
    return changed.equals(value) ? value + " " : changed;
  }
}
