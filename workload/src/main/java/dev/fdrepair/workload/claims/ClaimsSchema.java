package dev.fdrepair.workload.claims;

import static dev.fdrepair.workload.claims.CellFormat.ofAmount;
import static dev.fdrepair.workload.claims.CellFormat.ofChoice;
import static dev.fdrepair.workload.claims.CellFormat.ofDate;
import static dev.fdrepair.workload.claims.CellFormat.ofDenseKey;
import static dev.fdrepair.workload.claims.CellFormat.ofName;
import static dev.fdrepair.workload.claims.CellFormat.ofNameKey;
import static dev.fdrepair.workload.claims.CellFormat.ofPhone;
import static dev.fdrepair.workload.claims.CellFormat.ofSparseKey;

import java.util.ArrayList;
import java.util.List;

/**
 * The entity types of {@link ClaimsWorkload}, which form a tree below the claim, with their columns
 * and rules. Immutable after construction.
 */
final class ClaimsSchema {
  static final int CLAIM = 0;

  private final long rowCount;
  private final List<EntityType> types = new ArrayList<>();
  private final List<Column> columns = new ArrayList<>();
  private final StringBuilder rulesText = new StringBuilder();

  /**
   * @param referrer the earlier type whose entities each refer to one entity of this type
   * @param dimension the type on the path to this one that the claim refers to directly
   */
  record EntityType(int referrer, int dimension, long entityCount, String keyName) {}

  record Column(String name, int type, CellFormat format) {}

  ClaimsSchema(long rowCount) {
    this.rowCount = rowCount;
    types.add(new EntityType(CLAIM, CLAIM, rowCount, "id"));
    columns.add(new Column("id", CLAIM, ofDenseKey("", 1)));
    addAttribute("service_date", ofDate(2022, 4));
    addAttribute("billed_amount", ofAmount(4_000));
    addType("id", "feed", 30, ofDenseKey("CH", 2));
    addMembers();
    addProviders();
    addFacilities();
    addDrugs();
    addCodes();
  }

  List<EntityType> getTypes() {
    return types;
  }

  List<Column> getColumns() {
    return columns;
  }

  String getRulesText() {
    return rulesText.toString();
  }

  int getTypeIndex(String keyName) {
    return types.stream().map(EntityType::keyName).toList().indexOf(keyName);
  }

  private void addMembers() {
    addType("id", "member_id", scaleCount(5), ofDenseKey("M", 9));
    addEquivalentKey("ssn", ofSparseKey("", 9));
    addEquivalentKey("card_no", ofSparseKey("XQ", 11));
    addAttribute("given_name", ofName(900, ""));
    addAttribute("family_name", ofName(40_000, ""));
    addAttribute("birth_date", ofDate(1935, 88));
    addAttribute("sex", ofChoice("F", "M"));
    addAttribute("member_phone", ofPhone());
    addAttribute("language", ofChoice("en", "es", "zh", "vi"));
    addAttribute("enrolled_on", ofDate(2005, 17));
    addType("member_id", "group_no", scaleCount(150), ofSparseKey("G", 8));
    addAttribute("renewal_date", ofDate(2026, 1));
    addAttribute("plan_type", ofChoice("PPO", "HMO", "EPO", "POS"));
    addAttribute("deductible", ofChoice("1500", "500", "3000", "6000", "250"));
    addType("group_no", "employer_id", scaleCount(600), ofDenseKey("E", 7));
    addEquivalentKey("employer_ein", ofSparseKey("36-", 8));
    addAttribute("employer_name", ofName(500_000, " Inc"));
    addType("employer_id", "industry", scaleCount(2_000, 1_000), ofSparseKey("", 6));
    addType("industry", "subsector", 90, ofDenseKey("S", 3));
    addAttribute("sector", ofName(20, ""));
  }

  private void addProviders() {
    addType("id", "npi", scaleCount(60), ofSparseKey("1", 9));
    addEquivalentKey("license_no", ofDenseKey("MD", 8));
    addAttribute("provider_name", ofName(200_000, " MD"));
    addAttribute("specialty", ofName(60, "logy"));
    addAttribute("licensed_on", ofDate(1980, 42));
    addType("npi", "practice_id", scaleCount(400), ofDenseKey("PR", 7));
    addEquivalentKey("practice_tin", ofSparseKey("47-", 8));
    addAttribute("practice_name", ofName(300_000, " Clinic"));
    addAttribute("practice_phone", ofPhone());
    addType("practice_id", "network", scaleCount(5_000, 600), ofNameKey(" Health"));
    addAttribute("network_tier", ofChoice("preferred", "standard", "out"));
  }

  private void addFacilities() {
    addType("id", "facility_id", scaleCount(250), ofDenseKey("F", 7));
    addEquivalentKey("facility_ccn", ofSparseKey("C", 8));
    addAttribute("facility_name", ofName(300_000, " Center"));
    addAttribute("facility_type", ofChoice("office", "pharmacy", "hospital", "lab", "hospice"));
    addAttribute("facility_phone", ofPhone());
    addType("facility_id", "zip", scaleCount(500, 40_000), ofSparseKey("", 5));
    addAttribute("city", ofName(20_000, ""));
    addType("zip", "county_code", scaleCount(2_000, 3_000), ofDenseKey("", 5));
    addAttribute("county_name", ofName(1_800, " County"));
    addAttribute("time_zone", ofChoice("Eastern", "Central", "Pacific", "Mountain"));
    addType("county_code", "state", 50, ofNameKey("ia"));
    addType("state", "division", 9, ofDenseKey("D", 1));
    addAttribute("region", ofChoice("South", "West", "Midwest", "Northeast"));
  }

  private void addDrugs() {
    addType("id", "ndc", scaleCount(80, 200_000), ofSparseKey("0", 10));
    addEquivalentKey("gtin", ofSparseKey("003", 11));
    addAttribute("package_size", ofChoice("30", "90", "100", "60", "500", "10"));
    addAttribute("unit_price", ofAmount(300));
    addType("ndc", "product_id", scaleCount(250, 50_000), ofDenseKey("RX", 6));
    addAttribute("brand_name", ofName(30_000, "ex"));
    addAttribute("strength_mg", ofAmount(500));
    addAttribute("dosage_form", ofChoice("tablet", "capsule", "solution", "cream", "patch"));
    addType("product_id", "labeler_code", scaleCount(3_000, 2_000), ofSparseKey("L", 5));
    addAttribute("labeler_name", ofName(9_000, " Pharma"));
    addType("product_id", "ingredient", scaleCount(1_000, 3_000), ofNameKey("ine"));
    addAttribute("drug_schedule", ofChoice("none", "IV", "II", "III", "V"));
    addType("ingredient", "drug_subclass", scaleCount(3_000, 800), ofDenseKey("SC", 3));
    addType("drug_subclass", "drug_class", 90, ofNameKey(" agents"));
    addAttribute("body_system", ofName(14, " system"));
  }

  private void addCodes() {
    addType("id", "diagnosis", scaleCount(150, 70_000), ofDenseKey("J", 5));
    addAttribute("diagnosis_name", ofName(400_000, "itis"));
    addType("diagnosis", "diagnosis_group", scaleCount(1_500, 1_900), ofDenseKey("DG", 4));
    addAttribute("is_chronic", ofChoice("N", "Y"));
    addAttribute("diagnosis_chapter", ofName(21, " diseases"));
    addType("id", "procedure", scaleCount(400, 10_000), ofDenseKey("9", 4));
    addAttribute("procedure_name", ofName(90_000, "scopy"));
    addAttribute("relative_value", ofAmount(40));
    addType("procedure", "procedure_group", 100, ofDenseKey("PG", 3));
    addAttribute("service_category", ofName(12, " care"));
  }

  private long scaleCount(int rowsPerEntity) {
    return scaleCount(rowsPerEntity, Long.MAX_VALUE);
  }

  private long scaleCount(int rowsPerEntity, long maxCount) {
    return Math.clamp(rowCount / rowsPerEntity, 5, maxCount);
  }

  private void addType(String referrerKey, String keyName, long entityCount, CellFormat format) {
    int referrer = getTypeIndex(referrerKey);
    int dimension = referrer == CLAIM ? types.size() : types.get(referrer).dimension();
    columns.add(new Column(keyName, types.size(), format));
    types.add(new EntityType(referrer, dimension, entityCount, keyName));
    addRule(referrerKey, keyName);
  }

  /** Adds a column to the latest type. */
  private void addAttribute(String name, CellFormat format) {
    columns.add(new Column(name, types.size() - 1, format));
    addRule(types.getLast().keyName(), name);
  }

  private void addEquivalentKey(String name, CellFormat format) {
    addAttribute(name, format);
    addRule(name, types.getLast().keyName());
  }

  private void addRule(String determinant, String dependent) {
    if (getTypeIndex(determinant) != CLAIM) {
      rulesText.append(determinant).append(" -> ").append(dependent).append('\n');
    }
  }
}
