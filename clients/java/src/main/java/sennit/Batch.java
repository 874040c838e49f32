package sennit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Entries that go in one request. Every attempt has the same key and body, so the region appends each entry once. */
final class Batch {
  /** A batch is full at this size, or this weight. */
  private static final int BYTES = 1 << 20;

  private static final int WEIGHT = 10_000;

  /** One entry, and what its attempts have shown. */
  private static final class Item {
    final CompletableFuture<String> future = new CompletableFuture<>();
    int start;
    int end;
    String stamp;
    Failure failure;
    /** Some attempt may have appended it. */
    boolean isInDoubt;
  }

  private final Region region;
  private final Contexts contexts;
  private final String topic;
  private final List<Item> all = new ArrayList<>();
  private byte[] body = {};
  private int size;
  private int weight;
  private long newestNanos;

  Batch(Region region, Contexts contexts, String topic) {
    this.region = region;
    this.contexts = contexts;
    this.topic = topic;
  }

  /** A request may have only 2,000 entries with several keys or with conditions. */
  static int weightOf(NewEntry entry) {
    return entry.keys.size() > 1 || !entry.otherKeys.isEmpty() || entry.hasConditions() ? WEIGHT / 2000 : 1;
  }

  boolean hasRoom(int bytes, int moreWeight) {
    return size + bytes <= BYTES && weight + moreWeight <= WEIGHT;
  }

  CompletableFuture<String> add(byte[] encoded, int moreWeight) {
    weight += moreWeight;
    Item item = new Item();
    item.start = size;
    size += encoded.length;
    item.end = size;
    if (size > body.length) {
      body = Arrays.copyOf(body, Math.max(size, 2 * body.length));
    }
    System.arraycopy(encoded, 0, body, item.start, encoded.length);
    all.add(item);
    newestNanos = System.nanoTime();
    return item.future;
  }

  /** Gives each entry a stamp or a failure. The batches before it have had no success for `stalledNanos`. */
  void send(long stalledNanos) {
    // In an outage, each batch would otherwise add its timeout to the wait of those behind it.
    if (Math.min(System.nanoTime() - newestNanos, stalledNanos) > region.timeout.toNanos()) {
      fail(all, new Failure("unavailable", "it timed out behind earlier appends", true));
      return;
    }
    try {
      deliver(all);
    } catch (RuntimeException bug) {
      // A sender that died would leave its callers waiting for ever.
      note(all, Answer.NONE, new Failure("internal", bug.toString(), false));
    }
  }

  boolean hasStamp() {
    return all.stream().anyMatch(item -> item.stamp != null);
  }

  void complete() {
    for (Item item : all) {
      if (item.stamp != null) {
        item.future.complete(item.stamp);
      } else {
        item.future.completeExceptionally(item.failure.ofAppend(item.isInDoubt));
      }
    }
  }

  private void deliver(List<Item> items) {
    if (items.isEmpty()) {
      return;
    }
    Request request = new Request("POST", "/v1/append/batch").with("topic", topic).header("Content-Type", Fields.TYPE);
    List<String> sent;
    try {
      request.header("Idempotency-Key", region.newKey()).body(body, items.get(0).start, items.get(items.size() - 1).end);
      sent = contexts.forRequest();
    } catch (Failure failure) {
      fail(items, failure);
      return;
    }
    request.withContexts(sent);
    try {
      region.retry(
          (node, patience) -> {
            try {
              long began = System.nanoTime();
              Answer answer = region.exchange(node, patience, request);
              // A quota has held the answer, and each node has a quota of its own.
              if (System.nanoTime() - began > Region.FIRST_PATIENCE.toNanos()) {
                region.passOver(node);
              }
              if (answer.stamps().size() != items.size() || answer.stamps().stream().anyMatch(Objects::isNull)) {
                throw new Failure("corrupt", "the answer lacks stamps", false);
              }
              note(items, answer, null);
              return contexts.replace(sent, answer.context());
            } catch (Failure failure) {
              note(items, failure.problem, failure);
              contexts.replace(sent, failure.problem.context());
              throw failure;
            }
          });
    } catch (Failure failure) {
      // One mistaken entry fails a request before any is appended, so the others go again without it.
      // To halve the rest keeps the cost near n log n if many are mistaken.
      Integer at = failure.problem.entry();
      boolean isMistake = at != null && !failure.retryable && failure.problem.errors().isEmpty();
      if (isMistake && items.stream().noneMatch(item -> item.isInDoubt || item.stamp != null)) {
        int middle = (at + 1 + items.size()) / 2;
        deliver(items.subList(0, at));
        deliver(items.subList(at + 1, middle));
        deliver(items.subList(middle, items.size()));
      }
    }
  }

  private static void fail(List<Item> items, Failure failure) {
    items.forEach(item -> item.failure = failure);
  }

  /** Records what one attempt showed of each entry. */
  private static void note(List<Item> items, Answer answer, Failure failure) {
    Map<Integer, Failure> own = new HashMap<>();
    answer.errors().forEach(problem -> own.put(problem.entry(), new Failure(problem)));
    for (int index = 0; index < items.size(); index++) {
      Item item = items.get(index);
      if (index < answer.stamps().size() && answer.stamps().get(index) != null) {
        item.stamp = answer.stamps().get(index);
      } else {
        item.failure = own.getOrDefault(index, failure);
        item.isInDoubt |= !item.failure.appendedNone;
      }
    }
  }
}
