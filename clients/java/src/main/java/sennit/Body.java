package sennit;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** An answer's body, whose reads fail if the node falls silent. The JDK's own stream would wait for ever. */
final class Body extends InputStream implements Flow.Subscriber<List<ByteBuffer>> {
  /** A node sends an empty page every 4 s, so one that is silent for longer than this is gone. */
  static final Duration LONGEST_SILENCE = Duration.ofSeconds(15);

  private static final int PIECES_AHEAD = 16;

  /** The last piece has no buffers. It has an error if the body was cut short. */
  private record Piece(List<ByteBuffer> buffers, Throwable error) {}

  private final BlockingQueue<Piece> pieces = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private Iterator<ByteBuffer> buffers = Collections.emptyIterator();
  private ByteBuffer current = ByteBuffer.allocate(0);
  private volatile boolean hasEnded;

  @Override
  public void onSubscribe(Flow.Subscription given) {
    subscription.complete(given);
    given.request(PIECES_AHEAD);
  }

  @Override
  public void onNext(List<ByteBuffer> arrived) {
    pieces.add(new Piece(arrived, null));
  }

  @Override
  public void onError(Throwable error) {
    pieces.add(new Piece(null, error));
  }

  @Override
  public void onComplete() {
    hasEnded = true;
    pieces.add(new Piece(null, null));
  }

  @Override
  public int read() throws IOException {
    return fill() ? current.get() & 0xff : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    } else if (!fill()) {
      return -1;
    }
    int count = Math.min(length, current.remaining());
    current.get(into, offset, count);
    return count;
  }

  /** Waits for the end, since only then can the connection be reused. */
  void finish() {
    try {
      fill();
    } catch (IOException ignored) {
      // The caller has all that it needs.
    }
  }

  /** It may be called from any thread, and ends a read that is waiting. */
  @Override
  public void close() {
    if (!hasEnded) {
      subscription.thenAccept(Flow.Subscription::cancel);
      onError(new EOFException("the body was closed"));
    }
  }

  private boolean fill() throws IOException {
    while (!current.hasRemaining()) {
      if (buffers.hasNext()) {
        current = buffers.next();
        continue;
      }
      Piece piece = take();
      if (piece.buffers() == null) {
        pieces.add(piece);
        if (piece.error() != null) {
          throw new IOException(piece.error());
        }
        return false;
      }
      buffers = piece.buffers().iterator();
      subscription.join().request(1);
    }
    return true;
  }

  private Piece take() throws IOException {
    try {
      Piece piece = pieces.poll(LONGEST_SILENCE.toMillis(), TimeUnit.MILLISECONDS);
      if (piece == null) {
        throw new HttpTimeoutException("the node fell silent");
      }
      return piece;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
