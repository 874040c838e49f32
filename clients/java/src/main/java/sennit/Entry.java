package sennit;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;

/**
 * What a read gives.
 *
 * @param stamp its name in every region, such as {@code 41.1250.3.0}
 * @param origin the region in which it was appended
 * @param shards a list such as {@code orders/4,orders/7}
 * @param key null if it has none
 * @param data null only for a Kafka producer's tombstone
 * @param startsAnew marks where a group's member may get the causes of entries that it already had
 */
public record Entry(
    String stamp, String origin, Instant time, String shards, byte[] key, List<Header> headers, byte[] data, boolean startsAnew) {
  /** The data as UTF-8, or null for a tombstone. */
  public String text() {
    return data == null ? null : new String(data, StandardCharsets.UTF_8);
  }
}
