package sennit;

import com.google.gson.Gson;
import java.util.List;
import java.util.Objects;

/** Any JSON that a node answers with, errors included. A field that it lacks is null or empty. */
record Answer(
    String context,
    String key,
    String member,
    List<Node> nodes,
    List<String> stamps,
    String error,
    String message,
    String attempt,
    String conflict,
    boolean retryable,
    Integer entry,
    List<Answer> errors) {
  private static final Gson GSON = new Gson();
  static final Answer NONE = parse("{}");

  record Node(String url) {}

  Answer {
    nodes = Objects.requireNonNullElse(nodes, List.of());
    stamps = Objects.requireNonNullElse(stamps, List.of());
    errors = Objects.requireNonNullElse(errors, List.of());
  }

  static Answer parse(String text) {
    return GSON.fromJson(text.isBlank() ? "{}" : text, Answer.class);
  }
}
