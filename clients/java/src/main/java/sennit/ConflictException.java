package sennit;

import java.util.Optional;

/** A guard failed, and the entry was not appended. Read on, and decide again. */
public final class ConflictException extends RefusedException {
  private static final long serialVersionUID = 1;

  private final String conflict;

  ConflictException(Failure failure) {
    super(failure);
    conflict = failure.problem.conflict();
  }

  /** The stamp of the entry on which the guard failed, if the bookmark was not merely too old. */
  public Optional<String> conflict() {
    return Optional.ofNullable(conflict);
  }
}
