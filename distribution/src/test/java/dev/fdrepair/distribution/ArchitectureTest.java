package dev.fdrepair.distribution;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.fdrepair.server.raft.RaftService;
import java.nio.file.Files;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** The dependency rules that the order of the Maven modules cannot express. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.fdrepair");

  /** {@code RaftService} assembles the Raft packages, which all use the types beside it. */
  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching("dev.fdrepair.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(belongToAnyOf(RaftService.class), alwaysTrue())
        .check(CLASSES);
  }

  @Test
  void onlyTheRaftAdapterUsesMicroRaft() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.fdrepair.server.raft..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.microraft..")
        .check(CLASSES);
  }

  @Test
  void onlyNetworkEndpointsUseNetty() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "dev.fdrepair.rpc.netty..", "dev.fdrepair.sql..", "dev.fdrepair.server.metrics..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.netty..")
        .check(CLASSES);
  }

  @Test
  void repairAlgorithmUsesNeitherSocketsNorFiles() {
    noClasses()
        .that()
        .resideInAPackage("dev.fdrepair.repair..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
        .check(CLASSES);
  }

  @Test
  void simulatedCodeTakesItsClockRandomnessAndDiskFromTheEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "dev.fdrepair.storage..",
            "dev.fdrepair.client..",
            "dev.fdrepair.server..",
            "dev.fdrepair.rpc.exchange..")
        .and()
        .resideOutsideOfPackages("dev.fdrepair.server.metrics..")
        .and()
        .haveSimpleNameNotStartingWith("NodeProcess")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Files.class, ThreadLocalRandom.class)
        .check(CLASSES);
  }
}
