package sennit;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** An entry to append. Each method changes it, and returns it. */
public final class NewEntry {
  final String topic;
  final byte[] data;
  final List<String> keys = new ArrayList<>();
  final List<Map.Entry<String, String>> otherKeys = new ArrayList<>();
  final List<Header> headers = new ArrayList<>();
  final List<String> tags = new ArrayList<>();
  final List<String> guards = new ArrayList<>();
  boolean tagKeys;
  String unlessChanged;

  private NewEntry(String topic, byte[] data) {
    this.topic = Objects.requireNonNull(topic);
    this.data = Objects.requireNonNull(data);
  }

  public static NewEntry of(String topic, byte[] data) {
    return new NewEntry(topic, data);
  }

  public static NewEntry of(String topic, String text) {
    return of(topic, text.getBytes(StandardCharsets.UTF_8));
  }

  /** A key picks a shard. With several, the entry goes to all of them atomically. The first is the entry's own key. */
  public NewEntry key(String key) {
    keys.add(Objects.requireNonNull(key));
    return this;
  }

  /** Sends the entry to a key of another topic too, in the same atomic append. */
  public NewEntry keyOn(String otherTopic, String key) {
    otherKeys.add(Map.entry(otherTopic, key));
    return this;
  }

  public NewEntry header(String name, String value) {
    return header(name, value.getBytes(StandardCharsets.UTF_8));
  }

  public NewEntry header(String name, byte[] value) {
    headers.add(new Header(Objects.requireNonNull(name), Objects.requireNonNull(value)));
    return this;
  }

  /** Tags the entry with each of its keys. With {@link #unlessChanged}, that guards them all. */
  public NewEntry tagKeys() {
    tagKeys = true;
    return this;
  }

  /** Names something that the entry changes. On a topic of several shards, it must be one of the entry's keys. */
  public NewEntry tag(String name) {
    tags.add(Objects.requireNonNull(name));
    return this;
  }

  /** Names what the entry depends on, but does not change. On a topic of several shards, it must be one of the entry's keys. */
  public NewEntry guard(String name) {
    guards.add(Objects.requireNonNull(name));
    return this;
  }

  /** Refuses the entry if this region has appended another since the bookmark that has one of its tags or guards as a key or a tag. */
  public NewEntry unlessChanged(String bookmark) {
    unlessChanged = Objects.requireNonNull(bookmark);
    return this;
  }

  boolean hasConditions() {
    return tagKeys || !tags.isEmpty() || !guards.isEmpty() || unlessChanged != null;
  }
}
