package sennit;

import java.util.List;
import java.util.Optional;

/**
 * A consumer group. Its first member creates it, and fixes its topics, order and start.
 *
 * @param order {@code causal}, in which one member works and the others stand by, or {@code per-key}. Null takes the group's own,
 *     which for a new group is {@code causal}.
 * @param start as in {@link Query#start}, or null for the beginning
 * @param batchEntries the most that a handler gets at once
 */
public record Group(String name, List<String> topics, String order, String start, int batchEntries) {
  /** Returns the result of some entries, if they have one. A result may have no tags or guards. */
  @FunctionalInterface
  public interface Handler<E extends Exception> {
    Optional<NewEntry> handle(List<Entry> entries) throws E;
  }

  public static Group of(String name, String... topics) {
    return new Group(name, List.of(topics), null, null, 100);
  }

  public Group withOrder(String value) {
    return new Group(name, topics, value, start, batchEntries);
  }

  public Group withStart(String value) {
    return new Group(name, topics, order, value, batchEntries);
  }

  public Group withBatchEntries(int value) {
    return new Group(name, topics, order, start, value);
  }
}
