package sennit;

/** Any failure of the client's. That of an append is always a {@link RefusedException} or an {@link OutcomeUnknownException}. */
public class SennitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;
  private final boolean retryable;

  SennitException(Failure failure) {
    super(failure.code + ": " + failure.getMessage(), failure.getCause());
    code = failure.code;
    retryable = failure.retryable;
  }

  /** The node's name for the cause, such as {@code too_large} or {@code trimmed}, or else {@code unreachable} or {@code cancelled}. */
  public String code() {
    return code;
  }

  /** Whether the cause may pass. To append again is safe only after a {@link RefusedException}. */
  public boolean isRetryable() {
    return retryable;
  }
}
