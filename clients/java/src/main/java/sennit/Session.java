package sennit;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * A chain of causes: each append follows, in every region, all that the session had read or had seen acknowledged.
 * It is cheap, and safe for concurrent use. Appends are batched only with those of the same session.
 *
 * <p>An interrupt ends any wait, with the code {@code cancelled}.
 */
public final class Session {
  private final SennitClient client;
  private final Contexts contexts;
  private final Appender appender;

  Session(SennitClient client) {
    this.client = client;
    contexts = new Contexts(client.region);
    appender = new Appender(client, contexts);
  }

  /**
   * Returns the entry's stamp once it is durable. It retries by itself, and never appends twice.
   *
   * @throws RefusedException if the entry is certainly not in the log
   * @throws OutcomeUnknownException if it may be
   */
  public String append(NewEntry entry) {
    CompletableFuture<String> pending = submit(entry);
    try {
      return pending.get();
    } catch (InterruptedException interrupted) {
      throw Failure.cancelled().ofAppend(true);
    } catch (ExecutionException failed) {
      throw (SennitException) failed.getCause().fillInStackTrace();
    }
  }

  /**
   * Queues a copy of the entry, and waits only if too much is queued. The future ends as {@link #append} would.
   * To cancel it does not stop the append.
   *
   * <p>Entries of one topic that have the same single key, and no tags or guards, are appended in the order of submission.
   * One whose outcome is unknown may land after later ones.
   */
  public CompletableFuture<String> submit(NewEntry entry) {
    return appender.submit(entry);
  }

  /** Gives pages up to the present end. If a node fails, it goes on at another, and skips and repeats nothing. */
  public Reader read(Query query) {
    return new Reader(client.region, contexts, query, false);
  }

  /** Is like {@link #read}, but goes on for ever. It waits out any outage, until it is closed. */
  public Reader tail(Query query) {
    return new Reader(client.region, contexts, query, true);
  }

  /** A page with the newest entry that named the key, if there is one. Its bookmark suits {@link NewEntry#unlessChanged}. */
  public Page latest(String topic, String key) {
    Page latest = new Page(List.of(), null, true);
    try (Reader reader = read(Query.of(topic).keys(key).last(1))) {
      for (Page page : reader) {
        int count = page.entries().size();
        latest = new Page(count == 0 ? latest.entries() : page.entries().subList(count - 1, count), page.bookmark(), true);
      }
    }
    return latest;
  }

  /**
   * Is a member of the group until the thread is interrupted, the handler throws, or an error cannot pass. It never returns.
   *
   * <p>Each result is appended atomically with the group's place, so each entry counts in exactly one result.
   * After a failure the handler may get entries again, so what it does outside the log happens at least once.
   */
  public <E extends Exception> void process(Group group, Group.Handler<E> handler) throws E {
    while (true) {
      try (Member member = new Member(client, contexts, group)) {
        member.work(handler);
      } catch (Failure failure) {
        if (!failure.retryable && !failure.code.equals("unknown_member")) {
          throw new SennitException(failure);
        }
      }
    }
  }

  /** A short string that stands for all that the session has seen. Pass it to another service, in any region, for {@link #follow}. */
  public String causalContext() {
    try {
      return String.join("", contexts.snapshot(1));
    } catch (Failure failure) {
      throw new SennitException(failure);
    }
  }

  /** Waits until this region has all that another session had seen. This session's appends and reads then follow that. */
  public void follow(String causalContext) {
    try {
      if (!causalContext.isEmpty()) {
        contexts.join(List.of(causalContext));
      }
    } catch (Failure failure) {
      throw new SennitException(failure);
    }
  }
}
