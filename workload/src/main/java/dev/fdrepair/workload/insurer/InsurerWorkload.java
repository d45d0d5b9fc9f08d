package dev.fdrepair.workload.insurer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.KeyedRandom;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.WorkloadParameters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * The reference workload: an insurer's contact and billing rows, with 65 columns and 70 rules. The
 * rows of one policyholder are scattered over all ids. Immutable.
 *
 * <p>Parameters:
 *
 * <ul>
 *   <li>{@code error-rate} (0.01): share of rows with an independent error.
 *   <li>{@code repeated-error-rate} (0): share of policies whose rows all have the same error, so
 *       that the wrong value can hold the majority.
 *   <li>{@code placeholder-share} (0): share of households whose missing phone is written as
 *       000-000-0000. The clean value is NULL.
 *   <li>{@code hot-zip-share} (0.0075): share of households in one zip.
 * </ul>
 */
public final class InsurerWorkload implements Workload {
  static final List<String> COLUMN_NAMES =
      Splitter.on(CharMatcher.whitespace())
          .omitEmptyStrings()
          .splitToList(
              """
              id amount_paid updated_at feed source_system invoice_date due_date
              fiscal_quarter policy_no start_date renewal_month customer_id first_name
              last_name birth_date age_band gender language national_id email email_domain
              phone area_code carrier address_id dwelling_type street zip geo_cell city
              county state territory timezone region risk_band plan tier premium deductible
              coverage_limit product_line plan_name underwriter service_level filing_no
              tax_rate surcharge discount agent_id agent_name agent_license agency_id
              agency_name channel commission_rate account_no routing_no bank_name
              payment_method payment_fee billing_day billing_cycle installment_count
              installment_amount
              """);

  /** Identifiers have ten digits. */
  private static final long MAX_ROW_COUNT = 10_000_000_000L;

  private static final Schema SCHEMA = Schema.of(COLUMN_NAMES, List.of("id"), List.of());

  private final long rowCount;
  private final CleanRowWriter cleanRows;
  private final ErrorInjector errors;

  public InsurerWorkload(WorkloadParameters parameters) {
    var random = new KeyedRandom(parameters.getSeed());
    InsurerParameters rates = InsurerParameters.readFrom(parameters);
    rowCount = parameters.getRowCount(MAX_ROW_COUNT);
    cleanRows = new CleanRowWriter(random, rowCount, rates);
    errors = new ErrorInjector(random, rowCount, rates, cleanRows);
  }

  @Override
  public Schema getSchema() {
    return SCHEMA;
  }

  @Override
  public String getRulesText() {
    try {
      return Resources.toString(Resources.getResource(InsurerWorkload.class, "insurer.fd"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public void generateCleanRow(long id, RowBuffer row) {
    cleanRows.writeRow(id, row);
  }

  @Override
  public void generateDirtyRow(long id, RowBuffer row) {
    cleanRows.writeRow(id, row);
    errors.corruptRow(id, row);
  }
}
