package sennit;

import com.google.gson.JsonParseException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpTimeoutException;
import java.security.cert.CertificateException;

/** Why one attempt failed. Callers get a {@link SennitException} instead. */
final class Failure extends Exception {
  private static final long serialVersionUID = 1;

  final String code;
  final boolean retryable;
  /** The attempt certainly did not append the entry. */
  final boolean appendedNone;

  final transient Answer problem;

  Failure(String code, String message, boolean retryable) {
    this(code, message, null, retryable, false, Answer.NONE);
  }

  Failure(Answer problem) {
    this(problem.error(), problem.message(), null, problem.retryable(), "refused".equals(problem.attempt()), problem);
  }

  private Failure(String code, String message, Throwable cause, boolean retryable, boolean appendedNone, Answer problem) {
    super(message, cause, false, false);
    this.code = code;
    this.retryable = retryable;
    this.appendedNone = appendedNone;
    this.problem = problem;
  }

  static Failure parse(int status, String text) {
    Answer problem;
    try {
      problem = Answer.parse(text);
    } catch (JsonParseException notJson) {
      problem = null;
    }
    if (problem != null && problem.error() != null) {
      return new Failure(problem);
    }
    String message = String.format("the answer is not a node's: status %d, %.200s", status, text);
    return new Failure("unreachable", message, status >= 500 || status == 429);
  }

  /** For an attempt that got no whole answer. */
  static Failure unreachable(String node, Exception cause) {
    if (Thread.currentThread().isInterrupted()) {
      return cancelled();
    }
    boolean isUntrusted = false;
    for (Throwable it = cause; it != null; it = it.getCause()) {
      isUntrusted |= it instanceof CertificateException;
    }
    boolean neverSent = isUntrusted || cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
    return new Failure("unreachable", node + ": " + cause, cause, !isUntrusted, neverSent, Answer.NONE);
  }

  /** It leaves the thread interrupted. */
  static Failure cancelled() {
    Thread.currentThread().interrupt();
    return new Failure("cancelled", "the thread was interrupted", false);
  }

  boolean isSilence() {
    return getCause() instanceof HttpTimeoutException;
  }

  /** For an append whose attempts are over. */
  SennitException ofAppend(boolean isInDoubt) {
    if (isInDoubt) {
      return new OutcomeUnknownException(this);
    }
    return code.equals("conflict") || code.equals("stale_guard") ? new ConflictException(this) : new RefusedException(this);
  }
}
