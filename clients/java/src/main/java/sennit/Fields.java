package sennit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** In this form of body, each field is a byte for its kind, four for its length, and then its bytes. docs/HTTP.md has the kinds. */
final class Fields {
  static final String TYPE = "application/vnd.sennit.fields";

  private static final int DATA = 1;
  private static final int NULL_DATA = 2;
  private static final int KEY = 3;
  private static final int HEADER_NAME = 4;
  private static final int HEADER_VALUE = 5;
  private static final int OTHER_KEY = 7;
  private static final int OTHER_TOPIC = 8;
  private static final int TAG_KEYS = 9;
  private static final int TAG = 10;
  private static final int GUARD = 11;
  private static final int UNLESS_CHANGED = 12;
  private static final int STAMP = 16;
  private static final int TIME = 17;
  private static final int ORIGIN = 18;
  private static final int SHARDS = 19;
  private static final int STARTS_ANEW = 20;
  private static final int CONTEXT = 32;
  private static final int AT_END = 33;
  private static final int BOOKMARK = 34;
  private static final int PROBLEM = 35;
  private static final int BATCH = 36;

  private static final int HEAD_BYTES = 5;
  private static final int MAX_FIELD_BYTES = 64 << 20;

  /** A page of a read, or a group's batch. */
  record Received(Page page, String context, String batch) {}

  private Fields() {}

  static byte[] encode(NewEntry entry) {
    var out = new ByteArrayOutputStream(entry.data.length + 64);
    for (int index = 0; index < entry.keys.size(); index++) {
      put(out, index == 0 ? KEY : OTHER_KEY, entry.keys.get(index));
    }
    for (var other : entry.otherKeys) {
      put(out, OTHER_TOPIC, other.getKey());
      put(out, OTHER_KEY, other.getValue());
    }
    for (Header header : entry.headers) {
      put(out, HEADER_NAME, header.name());
      put(out, HEADER_VALUE, header.value());
    }
    if (entry.tagKeys) {
      put(out, TAG_KEYS, "");
    }
    entry.tags.forEach(name -> put(out, TAG, name));
    entry.guards.forEach(name -> put(out, GUARD, name));
    if (entry.unlessChanged != null) {
      put(out, UNLESS_CHANGED, entry.unlessChanged);
    }
    put(out, DATA, entry.data);
    return out.toByteArray();
  }

  private static void put(ByteArrayOutputStream out, int kind, String text) {
    put(out, kind, text.getBytes(UTF_8));
  }

  private static void put(ByteArrayOutputStream out, int kind, byte[] value) {
    out.writeBytes(ByteBuffer.allocate(HEAD_BYTES).put((byte) kind).putInt(value.length).array());
    out.writeBytes(value);
  }

  /** Gives nothing of a page that is cut short. */
  static Received readPage(InputStream body) throws IOException, Failure {
    var in = new DataInputStream(body);
    var head = ByteBuffer.allocate(HEAD_BYTES);
    var entries = new ArrayList<Entry>();
    var entry = new PartialEntry();
    String context = null;
    boolean atEnd = false;
    while (true) {
      in.readFully(head.array());
      int kind = head.get(0);
      int length = head.getInt(1);
      if (length < 0 || length > MAX_FIELD_BYTES || kind == TIME && length != Long.BYTES) {
        throw new IOException("a field of kind " + kind + " claims " + length + " bytes");
      }
      byte[] value = new byte[length];
      in.readFully(value);
      switch (kind) {
        case DATA, NULL_DATA -> {
          entries.add(entry.with(kind == DATA ? value : null));
          entry = new PartialEntry();
        }
        case CONTEXT -> context = new String(value, UTF_8);
        case AT_END -> atEnd = true;
        case BOOKMARK, BATCH -> {
          String text = new String(value, UTF_8);
          return new Received(new Page(entries, kind == BOOKMARK ? text : null, atEnd), context, kind == BATCH ? text : null);
        }
        case PROBLEM -> throw Failure.parse(200, new String(value, UTF_8));
        default -> entry.take(kind, value);
      }
    }
  }

  private static final class PartialEntry {
    private final List<Header> headers = new ArrayList<>();
    private String stamp;
    private String origin;
    private String shards;
    private Instant time;
    private byte[] key;
    private boolean startsAnew;

    void take(int kind, byte[] value) {
      switch (kind) {
        case KEY -> key = value;
        case HEADER_NAME -> headers.add(new Header(new String(value, UTF_8), null));
        case HEADER_VALUE -> headers.add(new Header(headers.remove(headers.size() - 1).name(), value));
        case STAMP -> stamp = new String(value, UTF_8);
        case TIME -> time = Instant.ofEpochMilli(ByteBuffer.wrap(value).getLong());
        case ORIGIN -> origin = new String(value, UTF_8);
        case SHARDS -> shards = new String(value, UTF_8);
        case STARTS_ANEW -> startsAnew = true;
        default -> {}
      }
    }

    Entry with(byte[] data) {
      return new Entry(stamp, origin, time, shards, key, headers, data, startsAnew);
    }
  }
}
