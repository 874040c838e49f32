package sennit;

import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A request that can be sent to any node. */
final class Request {
  private final String method;
  private final StringBuilder target;
  private final Map<String, String> headers = new HashMap<>();
  private HttpRequest.BodyPublisher body = HttpRequest.BodyPublishers.noBody();

  Request(String method, String path) {
    this.method = method;
    target = new StringBuilder(path).append('?');
  }

  static String escape(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** Null leaves the parameter out. */
  Request with(String name, Object value) {
    if (value != null) {
      target.append(name).append('=').append(escape(value.toString())).append('&');
    }
    return this;
  }

  Request withEach(String name, List<String> values) {
    values.forEach(value -> with(name, value));
    return this;
  }

  Request withContexts(List<String> contexts) {
    return with("context", contexts.isEmpty() ? null : String.join(",", contexts));
  }

  Request header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  Request body(byte[] bytes, int start, int end) {
    body = HttpRequest.BodyPublishers.ofByteArray(bytes, start, end - start);
    return this;
  }

  HttpRequest.Builder to(String node) {
    var builder = HttpRequest.newBuilder(URI.create(node + target.substring(0, target.length() - 1))).method(method, body);
    headers.forEach(builder::header);
    return builder;
  }
}
