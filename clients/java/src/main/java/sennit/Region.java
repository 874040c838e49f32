package sennit;

import com.google.gson.JsonParseException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** One region's nodes, and requests that fail over among them. */
final class Region {
  /** A node that leaves a request unanswered for so long is passed over. The next gets twice as long. */
  static final Duration FIRST_PATIENCE = Duration.ofSeconds(2);

  private static final long FIRST_PAUSE_MS = 5;
  private static final long LONGEST_PAUSE_MS = 500;
  /** A region remembers a key for ten minutes from the date of its base. */
  private static final long KEY_BASE_LIFETIME_MS = 30_000;

  /** One try at one node. */
  interface Attempt<T> {
    T at(String node, Duration patience) throws Failure;
  }

  private record KeyBase(String text, long dateMs) {}

  final Duration timeout;
  private final HttpClient http;
  private final String token;
  private final boolean onlyGivenNodes;
  private final AtomicLong keyNumber = new AtomicLong();
  private volatile KeyBase keyBase = new KeyBase(null, 0);
  private volatile List<String> nodes;
  private volatile String current;

  Region(HttpClient http, List<String> given, String token, Duration timeout, boolean onlyGivenNodes) throws Failure {
    this.http = http;
    this.token = token;
    this.timeout = timeout;
    this.onlyGivenNodes = onlyGivenNodes;
    nodes = given;
    current = given.get(0);
    discover();
    // Otherwise every client would use the first node that it was given.
    current = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
  }

  private void discover() throws Failure {
    List<Answer.Node> found = call(new Request("GET", "/v1/nodes")).nodes();
    if (!onlyGivenNodes && !found.isEmpty()) {
      nodes = found.stream().map(Answer.Node::url).sorted().toList();
    }
  }

  /** Gives an idempotency key. Whenever it needs a new base, it also refreshes the list of nodes. */
  String newKey() throws Failure {
    KeyBase base = keyBase;
    // The monotonic clock stands still while a machine is suspended, and the region's does not.
    if (Math.abs(System.currentTimeMillis() - base.dateMs()) > KEY_BASE_LIFETIME_MS) {
      discover();
      base = new KeyBase(call(new Request("POST", "/v1/keys")).key(), System.currentTimeMillis());
      keyBase = base;
    }
    return base.text() + "+" + keyNumber.incrementAndGet();
  }

  /** Makes a request that is safe to repeat. */
  Answer call(Request request) throws Failure {
    return retry((node, patience) -> exchange(node, patience, request));
  }

  /** Goes round the nodes until the attempt succeeds, fails for good, or has failed for the client's timeout. */
  <T> T retry(Attempt<T> attempt) throws Failure {
    long deadline = System.nanoTime() + timeout.toNanos();
    long patience = FIRST_PATIENCE.toNanos();
    Failure last = null;
    for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      String node = current;
      try {
        return attempt.at(node, Duration.ofNanos(Math.max(1, Math.min(patience, deadline - System.nanoTime()))));
      } catch (Failure failure) {
        if (!failure.retryable) {
          throw failure;
        }
        passOver(node);
        // A quota only slows a client.
        if (failure.code.equals("throttled")) {
          deadline = System.nanoTime() + timeout.toNanos();
          pauseMs = LONGEST_PAUSE_MS;
        }
        patience *= failure.isSilence() ? 2 : 1;
        // What a node has said explains more than a later silence.
        last = last == null || !failure.isSilence() ? failure : last;
      }
      if (Duration.ofNanos(deadline - System.nanoTime()).toMillis() <= 2 * pauseMs) {
        throw last;
      }
      pause(pauseMs / 2 + ThreadLocalRandom.current().nextLong(pauseMs));
    }
  }

  static void pause(long ms) throws Failure {
    try {
      Thread.sleep(ms);
    } catch (InterruptedException interrupted) {
      throw Failure.cancelled();
    }
  }

  synchronized void passOver(String node) {
    List<String> all = nodes;
    if (current.equals(node)) {
      current = all.get((all.indexOf(node) + 1) % all.size());
    }
  }

  /** Makes one attempt, and parses its answer. */
  Answer exchange(String node, Duration patience, Request request) throws Failure {
    try (Body body = open(node, patience, request)) {
      return Answer.parse(new String(body.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException | JsonParseException broken) {
      throw Failure.unreachable(node, broken);
    }
  }

  /** Makes one attempt, and gives the body of its answer if that is a success. */
  Body open(String node, Duration patience, Request request) throws Failure {
    var builder = request.to(node).timeout(patience);
    if (token != null) {
      builder.header("Authorization", "Bearer " + token);
    }
    try {
      var response = http.send(builder.build(), HttpResponse.BodyHandlers.ofPublisher());
      Body body = new Body();
      response.body().subscribe(body);
      if (response.statusCode() == 200) {
        return body;
      }
      try (body) {
        throw Failure.parse(response.statusCode(), new String(body.readNBytes(Appender.MAX_BODY_BYTES), StandardCharsets.UTF_8));
      }
    } catch (IOException broken) {
      throw Failure.unreachable(node, broken);
    } catch (InterruptedException interrupted) {
      throw Failure.cancelled();
    }
  }
}
