package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A replay that differs from the lost worker costs an attempt, which {@link ReplayTest} notices.
 */
class PlantedReplayBugTest {
  @ParameterizedTest
  @CsvSource({
    "REPLAY_IN_REPLICA_ORDER, nodeIsReplayedInAFullPass",
    "REPLAY_WITHOUT_LOGGED_CALLS, nodeIsReplayedInAFullPass"
  })
  void bugCostsAnAttempt(PlantedBug bug, String testName) throws ReflectiveOperationException {
    Class<?> testClass =
        new IsolatedClassLoader(bug::transformClass).loadClass(ReplayTest.class.getName());
    Constructor<?> constructor = testClass.getDeclaredConstructor();
    Method test = testClass.getDeclaredMethod(testName);
    constructor.setAccessible(true);
    test.setAccessible(true);

    assertThatThrownBy(() -> test.invoke(constructor.newInstance()))
        .cause()
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("expected: 1", "but was: 2");
  }
}
