package sennit;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A member of a group. It lives on the node at which it joined. */
final class Member implements AutoCloseable {
  /** A node ends a member after 4 s without a request. */
  private static final long HEARTBEAT_INTERVAL_MS = 1000;
  /** A handler that is stuck for five minutes loses its shards. */
  private static final int MAX_HEARTBEATS = 300;
  /** A node may take 10 s to commit, and 20 s to create a group. */
  private static final Duration PATIENCE = Duration.ofSeconds(25);
  /** After a failure, a member waits this long before it reads again. */
  private static final long PAUSE_MS = 50;

  private final SennitClient client;
  private final Region region;
  private final Contexts contexts;
  private final int limit;
  private final String path;
  private String node;

  Member(SennitClient client, Contexts contexts, Group group) throws Failure {
    this.client = client;
    this.contexts = contexts;
    region = client.region;
    limit = group.batchEntries();
    String members = "/v1/groups/" + Request.escape(group.name()) + "/members";
    Request join = new Request("POST", members).with("topic", String.join(",", group.topics()));
    join.with("order", group.order()).with("start", group.start()).withContexts(contexts.forRequest());
    Answer joined =
        region.retry(
            (tried, patience) -> {
              node = tried;
              return region.exchange(tried, PATIENCE, join);
            });
    path = members + "/" + Request.escape(joined.member());
  }

  /** Every read starts from the stored place, so after any failure of a commit it is right to read again. */
  <E extends Exception> void work(Group.Handler<E> handler) throws Failure, E {
    List<String> covered = List.of();
    while (true) {
      CountDownLatch done = keepAlive();
      try {
        Fields.Received batch = read();
        covered = contexts.replace(covered, batch.context());
        if (!batch.page().entries().isEmpty()) {
          commit(batch.batch(), handler.handle(batch.page().entries()));
        }
      } catch (Failure failure) {
        Region.pause(PAUSE_MS);
        if (!failure.code.equals("replaced") && !failure.code.equals("unknown")) {
          if (failure.retryable) {
            region.passOver(node);
          }
          throw failure;
        }
      } finally {
        done.countDown();
      }
    }
  }

  private Fields.Received read() throws Failure {
    Request request = new Request("POST", path + "/read").with("limit", limit).header("Accept", Fields.TYPE);
    try (Body body = region.open(node, Body.LONGEST_SILENCE, request)) {
      return Fields.readPage(body);
    } catch (IOException broken) {
      throw Failure.unreachable(node, broken);
    }
  }

  /** Sends heartbeats until the latch opens. A handler may take long, and so may an answer that a quota slows. */
  private CountDownLatch keepAlive() {
    var done = new CountDownLatch(1);
    client.background.submit(
        () -> {
          for (int sent = 0; sent < MAX_HEARTBEATS && !done.await(HEARTBEAT_INTERVAL_MS, TimeUnit.MILLISECONDS); sent++) {
            send(new Request("POST", path + "/heartbeat"));
          }
          return null;
        });
    return done;
  }

  private void commit(String batch, Optional<NewEntry> result) throws Failure {
    List<String> sent = contexts.forRequest();
    Request request = new Request("POST", path + "/commit").with("batch", batch).withContexts(sent);
    result.ifPresent(entry -> addResult(request, entry));
    contexts.replace(sent, region.exchange(node, PATIENCE, request).context());
  }

  private static void addResult(Request request, NewEntry result) {
    if (result.hasConditions()) {
      throw mistake("a group's result may have no tags or guards");
    }
    request.with("topic", result.topic).withEach("key", result.keys).body(result.data, 0, result.data.length);
    result.otherKeys.forEach(other -> request.with("key_on", other.getKey() + ":" + other.getValue()));
    for (Header header : result.headers) {
      if (header.name().contains("=")) {
        throw mistake("in a group's result, a header's name may not have an equals sign");
      }
      try {
        request.with("header", header.name() + "=" + StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(header.value())));
      } catch (CharacterCodingException notText) {
        throw mistake("in a group's result, a header's value must be UTF-8");
      }
    }
  }

  private static SennitException mistake(String message) {
    return new SennitException(new Failure("bad_request", message, false));
  }

  /** Hands the member's shards to the others, even if the thread has been interrupted. */
  @Override
  public void close() {
    boolean wasInterrupted = Thread.interrupted();
    send(new Request("DELETE", path));
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void send(Request request) {
    try {
      region.exchange(node, Region.FIRST_PATIENCE, request);
    } catch (Failure ignored) {
      // The node ends a silent member by itself, and the member's next request would show that.
    }
  }
}
