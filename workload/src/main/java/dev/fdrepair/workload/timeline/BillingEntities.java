package dev.fdrepair.workload.timeline;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The ground truth of {@link BillingTimeline}: invoices of contracts of customers. */
final class BillingEntities {
  static final List<String> COLUMNS =
      List.of(
          """
          id source amount status contract_no start_date plan plan_name monthly_fee agent_id
          agent_name branch branch_phone customer_no first_name last_name birth_date email phone
          street zip city state account_no routing_no bank_name\
          """
              .split("\\s+"));
  static final List<String> IDENTIFIER_COLUMNS =
      List.of("contract_no", "customer_no", "agent_id", "account_no", "email");
  static final String RULES =
      """
      contract_no -> customer_no, start_date, plan, agent_id
      customer_no -> first_name, last_name, birth_date, email, phone, street, zip, account_no
      email -> customer_no
      zip -> city, state
      plan -> plan_name, monthly_fee
      agent_id -> agent_name, branch
      branch -> branch_phone
      account_no -> routing_no
      routing_no -> bank_name
      """;
  static final List<String> SOURCES = List.of("crm", "web", "mainframe", "dealer", "collections");

  private final Sampler random;
  private final List<Entity> zips = new ArrayList<>();
  private final List<Entity> plans;
  private final List<Entity> branches;
  private final List<Entity> agents;
  private final List<Entity> banks;
  private int lastCustomerNumber = 4_100_000;
  private int lastContractNumber = 70_200_000;

  BillingEntities(int rowCount, Sampler random) {
    this.random = random;
    List<String> states = Stream.generate(() -> random.drawUniqueCode("??")).limit(12).toList();
    while (zips.size() < Math.min(rowCount / 40, 30_000)) {
      Entity city =
          new Entity()
              .setCell("city", random.drawName(20_000))
              .setCell("state", random.drawSkewedItem(states));
      for (int count = random.drawCount(2.5); count > 0; count--) {
        zips.add(
            new Entity().setCell("zip", random.drawUniqueCode("#####")).setReference("city", city));
      }
    }
    plans = Stream.generate(this::createPlan).limit(80).toList();
    branches = Stream.generate(this::createBranch).limit(2 + rowCount / 500).toList();
    agents = Stream.generate(this::createAgent).limit(rowCount / 60).toList();
    banks = Stream.generate(this::createBank).limit(90).toList();
  }

  Entity createCustomer() {
    lastCustomerNumber += random.drawCount(3);
    Entity customer =
        new Entity()
            .setCell("customer_no", "C" + lastCustomerNumber)
            .setCell("first_name", random.drawName(400))
            .setCell("last_name", random.drawName(5_000))
            .setCell("birth_date", random.drawDate(1940, 2005))
            .setCell("phone", random.drawBoolean(0.05) ? "" : drawPhone())
            .setCell("street", drawStreet())
            .setReference("zip", random.drawSkewedItem(zips))
            .setReference("account", createAccount());
    return customer.setCell("email", random.drawBoolean(0.15) ? "" : drawEmail(customer));
  }

  Entity createContract(Entity customer) {
    lastContractNumber += random.drawCount(3);
    return new Entity()
        .setCell("contract_no", "K" + lastContractNumber)
        .setCell("start_date", random.drawDate(2015, 2026))
        .setCell("source", random.drawSkewedItem(SOURCES))
        .setReference("customer", customer)
        .setReference("plan", random.drawSkewedItem(plans))
        .setReference("agent", random.drawSkewedItem(agents));
  }

  Entity createInvoice(Entity contract) {
    return new Entity()
        .setCell("amount", random.drawAmount(10, 300))
        .setCell("status", drawStatus())
        .setReference("contract", contract);
  }

  String drawStatus() {
    return random.drawSkewedItem(List.of("paid", "open", "reminded", "disputed"));
  }

  /** Changes {@code contract} or its customer. */
  Change changeCustomerData(Entity contract) {
    Entity customer = contract.getReference("customer");
    return switch (random.drawWeightedIndex(25, 8, 17, 12, 6, 10, 15, 7)) {
      case 0 -> {
        customer.setCell("street", drawStreet()).setReference("zip", random.drawSkewedItem(zips));
        yield new Change(customer, "street", "zip", "city", "state");
      }
      case 1 -> new Change(customer.setCell("street", drawStreet()), "street");
      case 2 -> new Change(customer.setCell("phone", drawPhone()), "phone");
      case 3 -> new Change(customer.setCell("email", drawEmail(customer)), "email");
      case 4 -> new Change(customer.setCell("last_name", random.drawName(5_000)), "last_name");
      case 5 -> {
        customer.setReference("account", createAccount());
        yield new Change(customer, "account_no", "routing_no", "bank_name");
      }
      case 6 -> {
        contract.setReference("plan", random.drawSkewedItem(plans));
        yield new Change(contract, "plan", "plan_name", "monthly_fee");
      }
      default -> {
        contract.setReference("agent", random.drawItem(agents));
        yield new Change(contract, "agent_id", "agent_name", "branch", "branch_phone");
      }
    };
  }

  /** Changes an entity that many customers share. */
  Change changeReferenceData() {
    return switch (random.drawWeightedIndex(4, 2, 3, 1)) {
      case 0 -> new Change(random.drawItem(plans).setCell("monthly_fee", drawFee()), "monthly_fee");
      case 1 ->
          new Change(random.drawItem(banks).setCell("bank_name", drawBankName()), "bank_name");
      case 2 -> {
        Entity agent = random.drawItem(agents).setReference("branch", random.drawItem(branches));
        yield new Change(agent, "branch", "branch_phone");
      }
      default ->
          new Change(random.drawItem(agents).setCell("agent_name", drawFullName()), "agent_name");
    };
  }

  private Entity createPlan() {
    return new Entity()
        .setCell("plan", random.drawUniqueCode("P###"))
        .setCell("plan_name", random.drawName(300) + random.drawCode(" ##"))
        .setCell("monthly_fee", drawFee());
  }

  private Entity createBranch() {
    return new Entity()
        .setCell("branch", random.drawUniqueValue(() -> random.drawName(20_000)))
        .setCell("branch_phone", drawPhone());
  }

  private Entity createAgent() {
    return new Entity()
        .setCell("agent_id", random.drawUniqueCode("A######"))
        .setCell("agent_name", drawFullName())
        .setReference("branch", random.drawItem(branches));
  }

  private Entity createBank() {
    return new Entity()
        .setCell("routing_no", random.drawUniqueCode("0########"))
        .setCell("bank_name", drawBankName());
  }

  private Entity createAccount() {
    return new Entity()
        .setCell("account_no", random.drawUniqueCode("##########"))
        .setReference("bank", random.drawSkewedItem(banks));
  }

  private String drawFee() {
    return random.nextInt(9, 120) + ".99";
  }

  private String drawBankName() {
    return random.drawName(900) + " Bank";
  }

  private String drawFullName() {
    return random.drawName(400) + " " + random.drawName(5_000);
  }

  private String drawPhone() {
    return random.drawUniqueCode("###-###-####");
  }

  private String drawStreet() {
    String suffix = random.drawSkewedItem(List.of(" Street", " Avenue", " Road"));
    return random.nextInt(1, 900) + " " + random.drawName(2_000) + suffix;
  }

  private String drawEmail(Entity customer) {
    String name = customer.getCell("first_name") + "." + customer.getCell("last_name");
    return random.drawUniqueCode(name.toLowerCase(Locale.ROOT) + "###@example.org");
  }
}
