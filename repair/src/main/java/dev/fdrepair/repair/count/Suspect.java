package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.VariantDirectory;
import java.util.ArrayList;
import java.util.List;

/** The variants {@code [firstVariant, endVariant)} of a directory, which share one prefix. */
record Suspect(int firstVariant, int endVariant) {

  static List<Suspect> listSuspects(VariantDirectory directory) {
    List<Suspect> suspects = new ArrayList<>();
    int variantCount = directory.getVariantCount();
    int first = 0;
    for (int end = 1; end <= variantCount; end++) {
      if (end == variantCount || directory.getPrefix(end) != directory.getPrefix(first)) {
        if (end - first > 1) {
          suspects.add(new Suspect(first, end));
        }
        first = end;
      }
    }
    return suspects;
  }

  int findMajorityVariant(VariantDirectory directory) {
    int majority = firstVariant;
    for (int variant = firstVariant + 1; variant < endVariant; variant++) {
      if (directory.getTally(variant).rowCount() > directory.getTally(majority).rowCount()) {
        majority = variant;
      }
    }
    return majority;
  }
}
