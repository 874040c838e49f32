package sennit;

/** The entry is not in the log, and never will be. */
public class RefusedException extends SennitException {
  private static final long serialVersionUID = 1;

  RefusedException(Failure failure) {
    super(failure);
  }
}
