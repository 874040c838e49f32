package sennit;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What to read. Each method returns a changed copy. */
public final class Query {
  private final String topics;
  private List<String> keys = List.of();
  private String start;
  private Integer last;
  private String after;
  private Integer pageEntries;

  private Query(String topics) {
    this.topics = topics;
  }

  /**
   * Several topics are merged, so that each cause comes before its effect. The read starts at the beginning, and fails with the
   * code {@code trimmed} if any entry has been deleted.
   */
  public static Query of(String... topics) {
    return new Query(String.join(",", topics));
  }

  /** Keeps only the entries that named one of these keys, atomic ones included. */
  public Query keys(String first, String... others) {
    Query copy = copy();
    copy.keys = Stream.concat(List.of(first).stream(), List.of(others).stream()).toList();
    return copy;
  }

  /** Takes {@code oldest}, {@code end}, a stamp, or a time such as {@code 1h ago}. */
  public Query start(String where) {
    Query copy = copy();
    copy.start = Objects.requireNonNull(where);
    return copy;
  }

  /** Starts with so many entries before the end. */
  public Query last(int count) {
    Query copy = copy();
    copy.last = count;
    return copy;
  }

  /** Goes on from a page's bookmark. It overrides {@link #start} and {@link #last}, unless it is null or empty. */
  public Query after(String bookmark) {
    Query copy = copy();
    copy.after = bookmark == null || bookmark.isEmpty() ? null : bookmark;
    return copy;
  }

  /** Limits a page. At 1, each entry has a bookmark of its own. */
  public Query pageEntries(int count) {
    Query copy = copy();
    copy.pageEntries = count;
    return copy;
  }

  Request request(String path) {
    return new Request("GET", path)
        .with("topic", topics)
        .withEach("key", keys)
        .with("only", keys.isEmpty() ? null : true)
        .with("start", start)
        .with("last", last)
        .with("bookmark", after)
        .with("limit", pageEntries);
  }

  private Query copy() {
    Query copy = new Query(topics);
    copy.keys = keys;
    copy.start = start;
    copy.last = last;
    copy.after = after;
    copy.pageEntries = pageEntries;
    return copy;
  }
}
