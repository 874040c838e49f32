import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.annotations.SerializedName;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import sennit.ConflictException;
import sennit.Entry;
import sennit.Group;
import sennit.NewEntry;
import sennit.OutcomeUnknownException;
import sennit.Page;
import sennit.Query;
import sennit.Reader;
import sennit.RefusedException;
import sennit.SennitClient;
import sennit.SennitException;
import sennit.Session;

/** The tests' driver. It answers each line of JSON with one. drivers.py has the commands. */
public final class Driver {
  static final class Command {
    String token, authority, topic, key, context, group, order, failOn, start, after;
    @SerializedName("do")
    String verb;
    String[] nodes, topics, keys = {};
    boolean onlyGivenNodes;
    int timeoutMs, shards, count, sleepMs, batchEntries, last, pageEntries;
    List<Draft> records;
  }

  static final class Draft {
    String topic, data, unlessChanged;
    List<String> keys = List.of(), tags = List.of(), guards = List.of();
    List<Map<String, String>> otherKeys = List.of(), headers = List.of();
    boolean tagKeys;

    NewEntry build() {
      NewEntry entry = NewEntry.of(topic, Base64.getDecoder().decode(data));
      keys.forEach(entry::key);
      tags.forEach(entry::tag);
      guards.forEach(entry::guard);
      otherKeys.forEach(it -> entry.keyOn(it.get("topic"), it.get("key")));
      headers.forEach(it -> entry.header(it.get("name"), Base64.getDecoder().decode(it.get("value"))));
      if (tagKeys) {
        entry.tagKeys();
      }
      return unlessChanged == null ? entry : entry.unlessChanged(unlessChanged);
    }
  }

  static final Gson GSON = new GsonBuilder().serializeNulls().create();
  static final PrintStream OUT = new PrintStream(System.out, true, UTF_8);
  static SennitClient client;
  static Session session;

  public static void main(String[] arguments) throws Exception {
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      try {
        say(obey(GSON.fromJson(line, Command.class)));
      } catch (SennitException error) {
        say(describe(error));
      } catch (IOException error) {
        say(Map.of("error", error.getMessage()));
      }
    }
  }

  static void say(Object answer) {
    OUT.println(GSON.toJson(answer));
  }

  static Map<String, Object> describe(SennitException error) {
    var described = new HashMap<String, Object>(Map.of("error", error.code(), "message", error.getMessage(), "retryable", error.isRetryable()));
    if (error instanceof OutcomeUnknownException || error instanceof RefusedException) {
      described.put("outcome", error instanceof RefusedException ? "refused" : "unknown");
    }
    if (error instanceof ConflictException conflict) {
      described.put("conflict", conflict.conflict().orElse(""));
    }
    return described;
  }

  static Object obey(Command c) throws IOException {
    switch (c.verb) {
      case "connect" -> connect(c);
      case "session" -> session = client.newSession();
      case "create" -> client.createTopic(c.topic, c.shards);
      case "follow" -> session.follow(c.context);
      case "read", "tail" -> read(c);
      case "process" -> process(c);
      case "abandon" -> {
        c.records.forEach(it -> session.submit(it.build()));
        client.close();
      }
      default -> {
        return ask(c);
      }
    }
    return Map.of();
  }

  static Object ask(Command c) {
    return switch (c.verb) {
      case "append" -> {
        var pending = c.records.stream().map(it -> session.submit(it.build())).toList();
        yield Map.of("outcomes", pending.stream().map(Driver::outcome).toList());
      }
      case "latest" -> spell(session.latest(c.topic, c.key));
      case "context" -> Map.of("context", session.causalContext());
      case "time" -> measure(c);
      default -> throw new IllegalArgumentException(c.verb);
    };
  }

  static void connect(Command c) throws IOException {
    var builder = SennitClient.builder(c.nodes).timeout(Duration.ofMillis(c.timeoutMs));
    if (c.token != null) {
      builder.token(c.token);
    }
    if (c.authority != null) {
      builder.trust(Path.of(c.authority));
    }
    client = (c.onlyGivenNodes ? builder.onlyGivenNodes() : builder).connect();
    session = client.newSession();
  }

  static Object outcome(CompletableFuture<String> pending) {
    try {
      return Map.of("stamp", pending.join());
    } catch (CompletionException failed) {
      return describe((SennitException) failed.getCause());
    }
  }

  static String base64(byte[] bytes) {
    return bytes == null ? null : Base64.getEncoder().encodeToString(bytes);
  }

  static Object spell(Page page) {
    var entries = new ArrayList<Object>();
    for (Entry e : page.entries()) {
      var entry = new HashMap<String, Object>(Map.of("stamp", e.stamp(), "origin", e.origin(), "timeMs", e.time().toEpochMilli()));
      entry.put("shards", e.shards());
      entry.put("key", base64(e.key()));
      entry.put("data", base64(e.data()));
      entry.put("headers", e.headers().stream().map(it -> Arrays.asList(it.name(), base64(it.value()))).toList());
      entries.add(entry);
    }
    return Map.of("entries", entries, "bookmark", page.bookmark());
  }

  static void read(Command c) {
    Query query = Query.of(c.topics).after(c.after);
    query = c.keys.length == 0 ? query : query.keys(c.keys[0], Arrays.copyOfRange(c.keys, 1, c.keys.length));
    query = c.start == null ? query : query.start(c.start);
    query = c.last == 0 ? query : query.last(c.last);
    query = c.pageEntries == 0 ? query : query.pageEntries(c.pageEntries);
    try (Reader reader = c.verb.equals("tail") ? session.tail(query) : session.read(query)) {
      for (Page page : reader) {
        say(spell(page));
      }
    }
  }

  static void process(Command c) throws IOException {
    session.process(
        Group.of(c.group, c.topics).withOrder(c.order).withBatchEntries(c.batchEntries),
        entries -> {
          List<String> texts = entries.stream().map(Entry::text).toList();
          if (texts.contains(c.failOn)) {
            throw new IOException("handler");
          }
          LockSupport.parkNanos(c.sleepMs * 1_000_000L);
          return Optional.of(NewEntry.of(c.topic, String.join(" ", texts)).key(texts.get(0)).header("by", "a, b"));
        });
  }

  static Object measure(Command c) {
    byte[] data = new byte[200];
    var random = new SplittableRandom(1);
    IntFunction<NewEntry> entry =
        number -> {
          random.nextBytes(data);
          return NewEntry.of(c.topic, data).key(Integer.toString(number % 10_000));
        };
    long began = System.nanoTime();
    IntStream.range(0, c.count).mapToObj(number -> session.submit(entry.apply(number))).toList().forEach(CompletableFuture::join);
    long appended = System.nanoTime();
    long count = 0;
    try (Reader reader = session.read(Query.of(c.topic))) {
      for (Page page : reader) {
        count += page.entries().size();
      }
    }
    long read = System.nanoTime();
    long[] lone = new long[5000];
    for (int number = 0; number < lone.length; number++) {
      long start = System.nanoTime();
      session.append(entry.apply(number));
      lone[number] = (System.nanoTime() - start) / 1000;
    }
    return Map.of("appendingS", (appended - began) / 1e9, "readingS", (read - appended) / 1e9, "read", count, "loneUs", lone);
  }
}
