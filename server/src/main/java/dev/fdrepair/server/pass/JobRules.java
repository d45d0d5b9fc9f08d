package dev.fdrepair.server.pass;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.server.controller.ControllerService;
import dev.fdrepair.server.pass.proto.TableInput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A job's rules with the values of their reference tables, which are equal on all workers.
 *
 * @param referenceFingerprint a hash of those values; 0 if there are none
 */
record JobRules(RuleSet rules, long referenceFingerprint) {
  /** Every worker calls this. The first one scans the reference tables and broadcasts them. */
  static JobRules readRules(
      FdRepairClient client, TableInput input, Schema schema, Exchange exchange) {
    RuleSet rules =
        RulesParser.parseRules(ControllerService.RULES_SOURCE_NAME, input.getRulesText(), schema);
    if (rules.listReferenceTables().isEmpty() || input.getOmitsReferenceValues()) {
      return new JobRules(rules, 0);
    }
    var writer = new MessageWriter();
    if (exchange.getWorkerIndex() == 0) {
      readValues(client, input, schema, rules)
          .forEach((ruleIndex, values) ->
              values.forEach((key, value) -> {
                writer.writeVarint(ruleIndex);
                writer.writeList(key, writer::writeValue);
                writer.writeValue(value);
              }));
    }
    JobRules current =
        decodeValues(
            rules,
            exchange.reduceAll(writer.toByteArray(), (first, _) -> first),
            exchange.getMemory());
    boolean isOutdated =
        input.hasReferenceFingerprint()
            && input.getReferenceFingerprint() != current.referenceFingerprint();
    return isOutdated ? new JobRules(rules, current.referenceFingerprint()) : current;
  }

  private static Map<Integer, Map<List<Value>, Value>> readValues(
      FdRepairClient client, TableInput input, Schema schema, RuleSet rules) {
    try {
      return ReferenceReader.readValues(client, schema, rules);
    } catch (FdRepairException failure) {
      // The tables that an earlier pass read may since have been dropped or made inconsistent.
      if (input.hasReferenceFingerprint() && failure.getCode() == ErrorCode.INVALID_RULES) {
        return Map.of();
      }
      throw failure;
    }
  }

  private static JobRules decodeValues(RuleSet rules, byte[] message, MemoryAccount memory) {
    Map<Integer, Map<List<Value>, Value>> valuesByRule = new HashMap<>();
    long fingerprint = 0;
    for (var reader = new MessageReader(message); reader.hasRemaining(); ) {
      int start = reader.getPosition();
      valuesByRule
          .computeIfAbsent(reader.readInt(), _ -> new HashMap<>())
          .put(List.copyOf(reader.readList(reader::readNonNullValue)), reader.readNonNullValue());
      memory.reserveBytes(ReferenceReader.estimateHeapBytes(reader.getPosition() - start));
      fingerprint += Hashes.hashStable(message, start, reader.getPosition() - start);
    }
    return new JobRules(rules.withReferenceValues(valuesByRule), fingerprint);
  }
}
