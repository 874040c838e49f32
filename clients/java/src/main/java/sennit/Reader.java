package sennit;

import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/** The pages of a read, for one thread. After an exception, iterate again to go on from the same place. */
public final class Reader implements Iterable<Page>, AutoCloseable {
  private final Region region;
  private final Contexts contexts;
  private final boolean isEndless;
  private Query query;
  /** The contexts that the open stream's next page will cover. */
  private List<String> covered;

  private Page ahead;
  private volatile Body stream;
  private volatile boolean isOver;

  Reader(Region region, Contexts contexts, Query query, boolean isEndless) {
    this.region = region;
    this.contexts = contexts;
    this.query = query;
    this.isEndless = isEndless;
  }

  /** Its methods wait for the next page, and may throw a {@link SennitException}. */
  @Override
  public Iterator<Page> iterator() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        while (ahead == null && !isOver) {
          try {
            ahead = region.retry(Reader.this::nextPage);
          } catch (Failure failure) {
            if (!isEndless || !failure.retryable) {
              throw new SennitException(failure);
            }
          }
        }
        return ahead != null;
      }

      @Override
      public Page next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        Page page = ahead;
        ahead = null;
        return page;
      }
    };
  }

  /** Ends the iteration. It may be called from any thread. */
  @Override
  public void close() {
    isOver = true;
    Body open = stream;
    if (open != null) {
      open.close();
    }
  }

  /** Null if there is nothing to give, or the reader has been closed. */
  private Page nextPage(String node, Duration patience) throws Failure {
    if (stream == null && !isOver) {
      covered = contexts.forRequest();
      Request request = query.request(isEndless ? "/v1/follow" : "/v1/read").with("caught_up", isEndless ? true : null);
      stream = region.open(node, patience, request.withContexts(covered).header("Accept", Fields.TYPE));
    }
    boolean keepsStream = false;
    try {
      if (isOver) {
        return null;
      }
      Fields.Received received = Fields.readPage(stream);
      covered = contexts.replace(covered, received.context());
      // A mere sign of life may have no bookmark.
      boolean hasPlace = !received.page().bookmark().isEmpty();
      query = hasPlace ? query.after(received.page().bookmark()) : query;
      keepsStream = isEndless || !received.page().atEnd();
      if (!keepsStream) {
        isOver = true;
        stream.finish();
      }
      return hasPlace || !keepsStream || !received.page().entries().isEmpty() ? received.page() : null;
    } catch (IOException broken) {
      if (isOver) {
        return null;
      }
      throw Failure.unreachable(node, broken);
    } finally {
      if (!keepsStream && stream != null) {
        stream.close();
        stream = null;
      }
    }
  }
}
