import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Usage: Driver create|load key=value... Keys that contain a dot go to Kafka (topic or producer). */
public class Driver {
  static final String TOPIC = "log";
  static final int SHARDS = 400, SIZE = 200;
  static final Map<String, String> args = new TreeMap<>();
  static final short[] zipf = new short[1 << 18];
  static final byte[][] payloads = new byte[1 << 13][SIZE];
  static final LongAdder errors = new LongAdder(), delivered = new LongAdder();
  static final List<Recorder> recorders = new ArrayList<>();

  static int num(String k, int d) { return args.containsKey(k) ? Integer.parseInt(args.get(k)) : d; }
  static int shard(SplittableRandom r) { return zipf[r.nextInt(zipf.length)]; }
  static ProducerRecord<byte[], byte[]> entry(int shard, SplittableRandom r) {
    return new ProducerRecord<>(TOPIC, shard, null, payloads[r.nextInt(payloads.length)]);
  }
  static Map<String, String> kafkaArgs() {
    var m = new HashMap<>(args);
    m.keySet().removeIf(k -> !k.contains("."));
    return m;
  }
  static KafkaProducer<byte[], byte[]> producer() {
    var p = new HashMap<String, Object>(Map.of("bootstrap.servers", args.get("servers"), "acks", "all", "enable.idempotence", "true"));
    p.putAll(kafkaArgs());
    return new KafkaProducer<>(p, new ByteArraySerializer(), new ByteArraySerializer());
  }
  static Admin admin() { return Admin.create(Map.<String, Object>of("bootstrap.servers", args.get("servers"))); }
  static Recorder recorder() { var r = new Recorder(3); recorders.add(r); return r; }
  static void error(Exception e) { if (errors.sum() == 0) System.err.println("first error: " + e); errors.increment(); }
  static double cpu(String... pids) throws Exception {
    double s = 0;
    for (String p : pids) { var f = Files.readString(Path.of("/proc", p, "stat")).split(" "); s += (Long.parseLong(f[13]) + Long.parseLong(f[14])) / 100.0; }
    return s;
  }
  static Histogram drain() { var h = new Histogram(3); for (var r : recorders) h.add(r.getIntervalHistogram()); return h; }

  /** Discards the warm-up, then prints one line of JSON with the field names of `sennit bench`. */
  static void measure() throws Exception {
    Thread.sleep(num("warm", 10) * 1000L);
    String[] brokers = args.get("pids").split(",");
    drain();
    delivered.reset();
    double cpuBefore = cpu(brokers);
    long start = System.nanoTime();
    Thread.sleep(num("secs", 20) * 1000L);
    var waits = drain();
    double seconds = (System.nanoTime() - start) / 1e9, acked = waits.getTotalCount();
    System.out.printf(Locale.ROOT,
        "{\"acked_per_s\": %.0f, \"append_p99_ms\": %.2f, \"waits\": {\"append\": {\"p50_ms\": %.2f}},"
            + " \"server_cpu_s_per_million\": %.2f, \"unknown\": %d, \"delivered_per_s\": %.0f}%n",
        acked / seconds, waits.getValueAtPercentile(99) / 1e3, waits.getValueAtPercentile(50) / 1e3,
        (cpu(brokers) - cpuBefore) / Math.max(acked, 1) * 1e6, errors.sum(), delivered.sum() / seconds);
  }

  /** Consumers that split the partitions between them, and count what arrives. */
  static void tail() {
    int n = num("readers", 3);
    for (int i = 0; i < n; i++) {
      var partitions = new ArrayList<TopicPartition>();
      for (int s = i; s < SHARDS; s += n) partitions.add(new TopicPartition(TOPIC, s));
      var settings = Map.<String, Object>of("bootstrap.servers", args.get("servers"), "receive.buffer.bytes", -1, "max.partition.fetch.bytes", 8 << 20, "max.poll.records", 10_000);
      var c = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      c.assign(partitions);
      new Thread(() -> { while (true) delivered.add(c.poll(Duration.ofSeconds(1)).count()); }).start();
    }
  }

  /** rate>0: open loop, latency counted from the scheduled send time. rate=0: closed loop, window per producer. */
  static void load() throws Exception {
    int n = num("producers", 8), rate = num("rate", 0), window = num("window", 20000);
    for (int i = 0; i < n; i++) {
      var p = producer(); var rec = recorder(); var r = new SplittableRandom(i); var acked = new AtomicLong();
      p.send(entry(0, r)).get();
      new Thread(() -> {
        // An open loop first runs at a tenth of the rate for 3 s, so a cold JIT leaves no backlog.
        long t0 = System.nanoTime(); double due = 0;
        for (long k = 0; ; k++) {
          long at;
          if (rate > 0) { due += (due < 3e9 ? 1e10 : 1e9) * n / rate; at = t0 + (long) due; while (System.nanoTime() < at) LockSupport.parkNanos(50_000); }
          else { if (k % 64 == 0) while (k - acked.get() > window) LockSupport.parkNanos(200_000); at = System.nanoTime(); }
          p.send(entry(shard(r), r), (md, e) -> {
            if (e == null) rec.recordValue((System.nanoTime() - at) / 1000); else error(e);
            acked.incrementAndGet();
          });
        }
      }).start();
    }
    measure();
  }

  static void run(String mode) throws Exception {
    switch (mode) {
      case "create" -> {
        try (var a = admin()) {
          while (a.describeCluster().nodes().get().size() < 3) Thread.sleep(200);
          var conf = kafkaArgs();
          conf.putIfAbsent("min.insync.replicas", "2");
          a.createTopics(List.of(new NewTopic(TOPIC, SHARDS, (short) 3).configs(conf))).all().get();
        }
        args.keySet().removeIf(k -> k.contains("."));
        var p = producer(); var r = new SplittableRandom();
        for (int s = 0; s < SHARDS; s++) p.send(entry(s, r));
        p.flush();
      }
      case "load" -> { tail(); load(); }
      default -> throw new IllegalArgumentException(mode);
    }
  }

  public static void main(String[] v) {
    for (int i = 1; i < v.length; i++) { var kv = v[i].split("=", 2); args.put(kv[0], kv[1]); }
    double total = 0, sum = 0;
    for (int s = 1; s <= SHARDS; s++) total += Math.pow(s, -0.99);
    for (int s = 0, i = 0; s < SHARDS; s++) for (sum += Math.pow(s + 1, -0.99); i < zipf.length && i < sum / total * zipf.length; i++) zipf[i] = (short) s;
    for (var b : payloads) new Random().nextBytes(b);
    try { run(v[0]); } catch (Exception e) { e.printStackTrace(); Runtime.getRuntime().halt(1); }
    Runtime.getRuntime().halt(0);
  }
}
