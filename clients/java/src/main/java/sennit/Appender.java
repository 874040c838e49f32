package sennit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;

/** Gathers a session's appends into batches. Requests that are in flight together have no order, so each topic has one at a time. */
final class Appender {
  static final int MAX_BODY_BYTES = 16 << 20;
  /** A submission waits while its topic has so many batches unsent. */
  private static final int MAX_QUEUED_BATCHES = 8;

  private final SennitClient client;
  private final Contexts contexts;
  /** A topic has a queue while a sender drains it. */
  private final Map<String, Deque<Batch>> queues = new HashMap<>();

  Appender(SennitClient client, Contexts contexts) {
    this.client = client;
    this.contexts = contexts;
  }

  CompletableFuture<String> submit(NewEntry entry) {
    try {
      byte[] encoded = Fields.encode(entry);
      if (encoded.length > MAX_BODY_BYTES) {
        throw new Failure("too_large", "a request may have 16 MiB", false);
      }
      return enqueue(entry.topic, encoded, Batch.weightOf(entry));
    } catch (Failure failure) {
      return CompletableFuture.failedFuture(failure.ofAppend(false));
    }
  }

  private synchronized CompletableFuture<String> enqueue(String topic, byte[] encoded, int weight) throws Failure {
    while (true) {
      Deque<Batch> queue = queueFor(topic);
      if (!queue.isEmpty() && queue.getLast().hasRoom(encoded.length, weight)) {
        return queue.getLast().add(encoded, weight);
      } else if (queue.size() < MAX_QUEUED_BATCHES) {
        queue.add(new Batch(client.region, contexts, topic));
        return queue.getLast().add(encoded, weight);
      }
      try {
        wait();
      } catch (InterruptedException interrupted) {
        throw Failure.cancelled();
      }
    }
  }

  private Deque<Batch> queueFor(String topic) throws Failure {
    if (!queues.containsKey(topic)) {
      try {
        client.senders.execute(() -> drain(topic));
      } catch (RejectedExecutionException closed) {
        throw new Failure("bad_request", "the client is closed", false);
      }
      queues.put(topic, new ArrayDeque<>());
    }
    return queues.get(topic);
  }

  private void drain(String topic) {
    long lastSuccessNanos = System.nanoTime();
    for (Batch batch = take(topic); batch != null; batch = take(topic)) {
      batch.send(System.nanoTime() - lastSuccessNanos);
      if (batch.hasStamp()) {
        lastSuccessNanos = System.nanoTime();
      }
      client.background.execute(batch::complete);
    }
  }

  private synchronized Batch take(String topic) {
    Batch batch = queues.get(topic).poll();
    if (batch == null) {
      queues.remove(topic);
    }
    notifyAll();
    return batch;
  }
}
