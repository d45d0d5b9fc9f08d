/**
 * The repair algorithm. Every worker runs the same blocking function over its own rows and an
 * exchange: {@link dev.fdrepair.repair.pass.RepairPass}, {@link
 * dev.fdrepair.repair.verify.Verifier} or {@link dev.fdrepair.repair.check.RuleChecker}.
 */
package dev.fdrepair.repair;
