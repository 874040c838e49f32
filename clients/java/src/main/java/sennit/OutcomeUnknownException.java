package sennit;

/** The entry may be in the log, or may yet be. Read to find out. */
public final class OutcomeUnknownException extends SennitException {
  private static final long serialVersionUID = 1;

  OutcomeUnknownException(Failure failure) {
    super(failure);
  }
}
