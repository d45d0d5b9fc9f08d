package dev.fdrepair.server.pass;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.Resolutions;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.admin.proto.ReviewState;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.server.controller.ControllerService;
import dev.fdrepair.server.pass.proto.TableInput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A job's rules with the values of their reference tables and resolutions, which are equal on all
 * workers.
 *
 * @param referenceFingerprint a hash of the reference values; 0 if there are none
 */
record JobRules(RuleSet rules, long referenceFingerprint) {
  /** Every worker calls this. The first one scans the reference tables and broadcasts them. */
  static JobRules readRules(
      FdRepairClient client, TableInput input, Schema schema, NetworkExchange exchange) {
    RuleSet rules =
        RulesParser.parseRules(ControllerService.RULES_SOURCE_NAME, input.getRulesText(), schema);
    JobRules referenced = readReferences(client, input, schema, rules, exchange);
    if (input.getResolvedTable().isEmpty() || input.getOmitsReferenceValues()) {
      return referenced;
    }
    // A resolve changes its rows itself, and `verify` checks only the rules, so the fingerprint
    // omits it.
    byte[] message =
        exchange.getWorkerIndex() == 0
            ? client.getPassClient().getReviewState(input.getResolvedTable(), 0).toByteArray()
            : new byte[0];
    Map<Integer, Map<List<Value>, Value>> valuesByRule =
        new HashMap<>(referenced.rules().referenceValues());
    for (Resolution resolution :
        Messages.parseMessage(
                ReviewState.parser(),
                ByteString.copyFrom(exchange.reduceForSetup(message, (first, _) -> first)))
            .getResolutionsList()) {
      exchange
          .getMemory()
          .reserveBytes(ReferenceReader.estimateHeapBytes(resolution.getSerializedSize()));
      if (Resolutions.findObstacle(resolution, rules, schema).isEmpty()) {
        for (Rule rule :
            Iterables.filter(rules.rules(), other -> Resolutions.matchesRule(resolution, other))) {
          valuesByRule
              .computeIfAbsent(rule.index(), _ -> new HashMap<>())
              .put(Resolutions.decodeKey(resolution), Value.of(resolution.getValue()));
        }
      }
    }
    return new JobRules(rules.withReferenceValues(valuesByRule), referenced.referenceFingerprint());
  }

  private static JobRules readReferences(
      FdRepairClient client,
      TableInput input,
      Schema schema,
      RuleSet rules,
      NetworkExchange exchange) {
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
            exchange.reduceForSetup(writer.toByteArray(), (first, _) -> first),
            exchange.getMemory());
    boolean isOutdated =
        input.hasReferenceFingerprint()
            && input.getReferenceFingerprint() != current.referenceFingerprint();
    return isOutdated ? new JobRules(rules, current.referenceFingerprint()) : current;
  }

  private static Map<Integer, Map<List<Value>, Value>> readValues(
      FdRepairClient client, TableInput input, Schema schema, RuleSet rules) {
    try {
      return ReferenceReader.readValues(client, schema, rules, input.getReferenceViewsMap());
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
