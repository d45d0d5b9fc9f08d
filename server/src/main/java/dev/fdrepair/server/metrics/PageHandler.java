package dev.fdrepair.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.metrics.WebPage.Html;
import dev.fdrepair.server.metrics.WebPage.Redirect;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;

/**
 * Passes one authenticated request to a page. A browser sends its credentials with the requests of
 * any site, so a form also needs a token that only this page shows.
 *
 * @param password the one with which {@code role} has authenticated
 */
record PageHandler(WebPage page, Role role, String password) {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'";

  FullHttpResponse handleRequest(FullHttpRequest request) {
    var uri = new QueryStringDecoder(request.uri());
    boolean isForm = request.method().equals(HttpMethod.POST);
    Map<String, String> parameters;
    try {
      parameters =
          Maps.transformValues(
              (isForm ? new QueryStringDecoder(request.content().toString(UTF_8), false) : uri)
                  .parameters(),
              List::getFirst);
    } catch (IllegalArgumentException _) {
      return HttpEndpoint.createResponse(HttpResponseStatus.BAD_REQUEST, "malformed parameters\n");
    }
    String token =
        Hashing.hmacSha256(password.getBytes(UTF_8)).hashString("form token", UTF_8).toString();
    if (isForm
        && !isFromOwnPage(request, parameters.getOrDefault(WebPage.TOKEN_FIELD, ""), token)) {
      return HttpEndpoint.createResponse(
          HttpResponseStatus.FORBIDDEN, "the form is not from this page; open the page again\n");
    }
    var pageRequest = new WebPage.Request(role, parameters, token);
    return switch (isForm ? page.submitForm(pageRequest) : page.renderPage(pageRequest)) {
      case Html html -> createHtmlResponse(html);
      case Redirect redirect -> createRedirect(uri.rawPath(), redirect);
    };
  }

  private static boolean isFromOwnPage(
      FullHttpRequest request, String token, String expectedToken) {
    return request.headers().get("Sec-Fetch-Site", "same-origin").equals("same-origin")
        && MessageDigest.isEqual(expectedToken.getBytes(UTF_8), token.getBytes(UTF_8));
  }

  private static FullHttpResponse createHtmlResponse(Html html) {
    FullHttpResponse response =
        HttpEndpoint.createResponse(HttpResponseStatus.valueOf(html.status()), html.text());
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/html; charset=utf-8")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("X-Content-Type-Options", "nosniff");
    return response;
  }

  private static FullHttpResponse createRedirect(String path, Redirect redirect) {
    var location = new QueryStringEncoder(path);
    redirect.parameters().forEach(location::addParam);
    FullHttpResponse response = HttpEndpoint.createResponse(HttpResponseStatus.SEE_OTHER, "");
    response.headers().set(HttpHeaderNames.LOCATION, location.toString());
    return response;
  }
}
