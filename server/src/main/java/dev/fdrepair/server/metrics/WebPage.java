package dev.fdrepair.server.metrics;

import dev.fdrepair.rpc.Role;
import java.util.Map;

/** An HTML page with forms. The endpoint authenticates its requests and checks their origin. */
public interface WebPage {
  /** The hidden field in which every form must return {@link Request#formToken}. */
  String TOKEN_FIELD = "token";

  /** {@code parameters} are those of the query, or of a submitted form. */
  record Request(Role role, Map<String, String> parameters, String formToken) {}

  /** What the browser gets. */
  sealed interface Response {}

  record Html(int status, String text) implements Response {}

  /** Makes the browser get the same page with other {@code parameters}. */
  record Redirect(Map<String, String> parameters) implements Response {}

  /** Blocks, and changes nothing. */
  Response renderPage(Request request);

  /** Blocks. The page itself checks the role. */
  Response submitForm(Request request);
}
