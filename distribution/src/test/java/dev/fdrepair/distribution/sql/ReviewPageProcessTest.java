package dev.fdrepair.distribution.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.ReviewState;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** The page {@code /review}, in headless Chromium and against forged forms. */
@Timeout(120)
class ReviewPageProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  private static final File DRIVER = new File("/usr/bin/chromedriver");
  private static final String MARKUP = "<img src=x onerror=alert(1)>\"'&\nB";

  @Test
  void reviewerAcceptsRejectsAndResolvesEveryDecision() throws Exception {
    assumeTrue(System.getenv("CI") != null || DRIVER.exists(), "chromedriver is not installed");
    try (FdRepairClient client = connectAdmin()) {
      Table table = createRepairedTable(client, "browsed");
      ChromeDriver browser = startBrowser();
      try {
        browser.get(
            createUri("admin:" + CLUSTER.getDirectory().readPassword(Role.ADMIN) + "@", "")
                .toString());
        browser.findElement(By.linkText("browsed")).click();
        assertThat(browser.findElements(By.tagName("article"))).hasSize(4);
        assertThat(findCard(browser, "z2").getText())
            .contains("<img src=x onerror=alert(1)>", "load 1");
        assertThat(browser.findElements(By.tagName("img"))).isEmpty();

        clickButton(browser, "z0", "Accept", "accepted");
        clickButton(browser, "z1", "Reject", "rejected");
        clickButton(browser, "z2", "<img", "chosen value");
        findCard(browser, "z3").findElement(By.name("value")).sendKeys("Zürich & Co");
        clickButton(browser, "z3", "Set", "chosen value");

        assertThat(browser.findElement(By.id("pending")).getText())
            .contains("No pending decisions.");
      } finally {
        browser.quit();
      }
      CLUSTER.repairTable("browsed");
      assertThat(listCities(table, "z0")).containsOnly("Boston");
      assertThat(listCities(table, "z1")).containsOnly("Boston", "Bostn");
      assertThat(listCities(table, "z2")).containsOnly(MARKUP);
      assertThat(listCities(table, "z3")).containsOnly("Zürich & Co");
    }
  }

  @Test
  void delayedSecondClickDecidesNoOtherCard() throws Exception {
    assumeTrue(System.getenv("CI") != null || DRIVER.exists(), "chromedriver is not installed");
    try (FdRepairClient client = connectAdmin()) {
      createRepairedTable(client, "clicked");
      ChromeDriver browser = startBrowser();
      try {
        openPage(browser, "clicked");
        // The test sets the time of the next page's animations, so that the machine's load does not
        // matter.
        browser.executeCdpCommand("Animation.setPlaybackRate", Map.of("playbackRate", 0));
        clickButton(browser, "z0", "Accept", "'z0' is accepted");
        browser.executeScript(
            "document.getAnimations().forEach(animation => animation.currentTime = 1000)");

        new Actions(browser).moveToElement(findButton(browser, "z1", "Reject")).click().perform();

        clickButton(browser, "z3", "Accept", "'z3' is accepted");
      } finally {
        browser.quit();
      }
      ReviewState state = client.getPassClient().getReviewState("clicked", 1);
      assertThat(state.getAcceptedDecisionIdsList()).hasSize(2);
      assertThat(client.getPassClient().listPasses("clicked").getPassesList()).hasSize(1);
    }
  }

  @Test
  void staleTabChangesNothingAndSaysWhy() throws Exception {
    assumeTrue(System.getenv("CI") != null || DRIVER.exists(), "chromedriver is not installed");
    try (FdRepairClient client = connectAdmin()) {
      Table table = createRepairedTable(client, "stale");
      ChromeDriver browser = startBrowser();
      try {
        List<String> tabs = Stream.generate(() -> openTab(browser, "stale")).limit(5).toList();
        clickButton(browser, "z0", "Reject", "rejected");
        clickButton(browser, "z1", "Boston", "chosen value");

        assertThat(clickStaleButton(browser, tabs.get(0), "z0", "Accept"))
            .contains("already rejected. Nothing was changed");
        assertThat(clickStaleButton(browser, tabs.get(1), "z1", "Reject"))
            .contains("already resolved. Nothing was changed");
        client.getAdminClient().setRules("stale", "zip -> city where id = '15'\n");
        assertThat(clickStaleButton(browser, tabs.get(2), "z3", "Bostn"))
            .contains("has changed since pass 1. Nothing was changed");
        client.getPassClient().runPass("stale", passes -> passes.startUndo("stale", 1), _ -> {});
        assertThat(clickStaleButton(browser, tabs.get(3), "z3", "Accept"))
            .contains("was undone by pass");
      } finally {
        browser.quit();
      }
      assertThat(listCities(table, "z0")).containsOnly("Boston", "Bostn");
      assertThat(client.getPassClient().getReviewState("stale", 1).getResolutionsList()).hasSize(1);
    }
  }

  @Test
  void groupWithALongKeyTakesATypedValueWithALineBreak() throws Exception {
    assumeTrue(System.getenv("CI") != null || DRIVER.exists(), "chromedriver is not installed");
    String zip = "z1".repeat(150);
    try (FdRepairClient client = connectAdmin()) {
      Table table =
          createDirtyTable(
              client, "long_key", "1,%1$s,Boston\n2,%1$s,Boston\n3,%1$s,Bostn\n".formatted(zip));
      CLUSTER.repairTable("long_key");
      ChromeDriver browser = startBrowser();
      try {
        openPage(browser, "long_key");
        browser.findElement(By.name("value")).sendKeys("one\ntwo");
        browser.findElement(By.xpath("//button[. = 'Set']")).click();
        browser.manage().timeouts().implicitlyWait(Duration.ofSeconds(30));

        assertThat(browser.findElement(By.className("notice")).getText()).contains("chosen value");
      } finally {
        browser.quit();
      }
      assertThat(listCities(table, zip)).containsOnly("one\ntwo");
    }
  }

  @Test
  void cardSaysThatItsRowsHaveChanged() throws Exception {
    try (FdRepairClient client = connectAdmin()) {
      Table table = createRepairedTable(client, "changed");
      assertThat(sendRequest(createRequest(Role.READER, "changed")).body())
          .doesNotContain("have changed");

      table.put(Key.of("1"), Map.of("city", "Salem"));

      assertThat(sendRequest(createRequest(Role.READER, "changed")).body())
          .containsOnlyOnce("have changed since the pass");
    }
  }

  @Test
  void dryRunThatAPassHasReplacedTakesNoReject() throws Exception {
    try (FdRepairClient client = connectAdmin()) {
      var _ = createDirtyTable(client, "replaced", "1,z,Boston\n2,z,Boston\n3,z,Bostn\n");
      var _ =
          client
              .getPassClient()
              .repairTable("replaced", PassOptions.newBuilder().setDryRun(true).build());
      String form = readForm(sendRequest(createRequest(Role.ADMIN, "replaced")).body());
      CLUSTER.repairTable("replaced");

      HttpResponse<String> response =
          postForm(createRequest(Role.ADMIN, "replaced"), form + "&action=reject");

      assertThat(response.statusCode()).isEqualTo(409);
      assertThat(response.body()).contains("Pass 2 has repaired the table", "Nothing was changed");
    }
  }

  @Test
  void formNeedsTheAdminRoleAndThePagesToken() throws Exception {
    try (FdRepairClient client = connectAdmin()) {
      createRepairedTable(client, "forged");
      HttpResponse<String> page = sendRequest(createRequest(Role.ADMIN));
      String form = readForm(page.body()) + "&action=accept";
      String writerToken =
          Hashing.hmacSha256(CLUSTER.getDirectory().readPassword(Role.WRITER).getBytes(UTF_8))
              .hashString("form token", UTF_8)
              .toString();

      assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
          .contains("default-src 'none'", "frame-ancestors 'none'");
      assertThat(sendRequest(HttpRequest.newBuilder(createUri("", ""))).statusCode())
          .isEqualTo(401);
      assertThat(sendRequest(createRequest(Role.READER)).body())
          .contains("Boston")
          .doesNotContain("<form");
      assertThat(
              postForm(
                      createRequest(Role.WRITER),
                      form.replaceFirst("token=\\w+", "token=" + writerToken))
                  .body())
          .contains("only the user admin");
      assertThat(
              postForm(createRequest(Role.ADMIN), form.replaceFirst("token=\\w+", "token="))
                  .statusCode())
          .isEqualTo(403);
      assertThat(
              postForm(createRequest(Role.ADMIN).header("Sec-Fetch-Site", "cross-site"), form)
                  .statusCode())
          .isEqualTo(403);
      assertThat(
              postForm(createRequest(Role.ADMIN), form.replace("decision=", "decision=x"))
                  .statusCode())
          .isEqualTo(400);
      assertThat(postForm(createRequest(Role.ADMIN), form + "&value=%zz").statusCode())
          .isEqualTo(400);
      assertThat(client.getPassClient().getReviewState("forged", 1).getAcceptedDecisionIdsList())
          .isEmpty();

      assertThat(postForm(createRequest(Role.ADMIN), form).statusCode()).isEqualTo(303);
      assertThat(client.getPassClient().getReviewState("forged", 1).getAcceptedDecisionIdsList())
          .hasSize(1);
    }
  }

  /** Returns the fields that identify the first decision of {@code page}. */
  static String readForm(String page) {
    return Pattern.compile(
            "type=\"hidden\" name=\"(token|table|table_id|pass|decision)\" value=\"(.*?)\"")
        .matcher(page)
        .results()
        .limit(5)
        .map(field -> field.group(1) + "=" + field.group(2))
        .collect(Collectors.joining("&"));
  }

  /** Each of four zips has five rows, of which the first has another city. */
  @CanIgnoreReturnValue
  private static Table createRepairedTable(FdRepairClient client, String name) throws Exception {
    String rows =
        IntStream.range(0, 20)
            .mapToObj(row ->
                "%d,z%d,\"%s\"\n"
                    .formatted(
                        row,
                        row / 5,
                        row == 10
                            ? MARKUP.replace("\"", "\"\"")
                            : row % 5 == 0 ? "Bostn" : "Boston"))
            .collect(Collectors.joining());
    Table table = createDirtyTable(client, name, rows);
    CLUSTER.repairTable(name);
    return table;
  }

  private static Table createDirtyTable(FdRepairClient client, String name, String rows)
      throws Exception {
    try (SqlClient sql = CLUSTER.connect(0, Role.ADMIN)) {
      sql.execute("CREATE TABLE " + name + " (id text PRIMARY KEY, zip text, city text)");
      sql.copyIn("COPY " + name + " FROM STDIN CSV QUOTE '\"'", rows);
    }
    client.getAdminClient().setRules(name, "zip -> city\n");
    return client.openTable(name);
  }

  private static ChromeDriver startBrowser() {
    var options =
        new ChromeOptions()
            .setBinary("/usr/bin/chromium")
            // Chromium's sandbox does not start as root, as which CI runs.
            .addArguments(
                "--headless",
                "--no-sandbox",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(DRIVER).build(), options);
  }

  private static WebElement findCard(ChromeDriver browser, String zip) {
    return browser.findElement(By.xpath("//article[contains(h3, \"'" + zip + "'\")]"));
  }

  private static WebElement findButton(ChromeDriver browser, String zip, String label) {
    return findCard(browser, zip)
        .findElement(By.xpath(".//button[starts-with(., '" + label + "')]"));
  }

  private static void openPage(ChromeDriver browser, String table) {
    browser.get(
        createUri(
                "admin:" + CLUSTER.getDirectory().readPassword(Role.ADMIN) + "@", "?table=" + table)
            .toString());
  }

  /** Returns the error that a button of a stale page causes. */
  private static String clickStaleButton(
      ChromeDriver browser, String tab, String zip, String label) {
    browser.switchTo().window(tab);
    findButton(browser, zip, label).click();
    browser.manage().timeouts().implicitlyWait(Duration.ofSeconds(30));
    return browser.findElement(By.className("notice")).getText();
  }

  private static String openTab(ChromeDriver browser, String table) {
    browser.switchTo().newWindow(WindowType.TAB);
    openPage(browser, table);
    return browser.getWindowHandle();
  }

  private static void clickButton(
      ChromeDriver browser, String zip, String label, String expectedNotice) {
    browser.executeScript("document.getAnimations().forEach(animation => animation.finish())");
    findButton(browser, zip, label).click();
    // This finds its element once the next page has replaced the one with the card.
    browser.manage().timeouts().implicitlyWait(Duration.ofSeconds(30));
    WebElement notice =
        browser.findElement(By.xpath("//main[not(.//h3[contains(., \"'" + zip + "'\")])]/p"));
    assertThat(notice.getText()).contains(expectedNotice);
  }

  private static List<String> listCities(Table table, String zip) {
    return Lists.transform(
        table.scan(Scan.ALL.withFilter(Filter.equalTo("zip", zip))).toList(),
        row -> row.getText("city"));
  }

  private static FdRepairClient connectAdmin() {
    return FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.ADMIN);
  }

  private static URI createUri(String userInfo, String query) {
    NodeAddress address = CLUSTER.getDirectory().readConfig().getNode(1).address();
    return URI.create(
        "http://" + userInfo + address.host() + ":" + address.getHttpPort() + "/review" + query);
  }

  private static HttpRequest.Builder createRequest(Role role) {
    return createRequest(role, "forged");
  }

  private static HttpRequest.Builder createRequest(Role role, String table) {
    String credentials = role.getUserName() + ":" + CLUSTER.getDirectory().readPassword(role);
    return HttpRequest.newBuilder(createUri("", "?table=" + table))
        .header(
            "Authorization",
            "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
  }

  private static HttpResponse<String> postForm(HttpRequest.Builder request, String form)
      throws Exception {
    return sendRequest(request.POST(HttpRequest.BodyPublishers.ofString(form)));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
