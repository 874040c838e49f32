// For brokers.py: producers that each wait for a record's answer before they send the next, which Kafka's own tool cannot do.
// It reports in that tool's words.
//
//   java WaitingProducers.java BOOTSTRAP TOPIC PAYLOADS PRODUCERS MOST_A_SECOND WARM_UP_SECONDS ALL_SECONDS

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

class WaitingProducers {
    static final long SECOND = 1_000_000_000;

    public static void main(String[] words) throws Exception {
        List<String> payloads = Files.readAllLines(Path.of(words[2]));
        Map<String, Object> settings = Map.of("bootstrap.servers", words[0], "linger.ms", 0);
        var producers = new ArrayList<KafkaProducer<String, String>>();
        while (producers.size() < Integer.parseInt(words[3])) {
            producers.add(new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
        }
        producers.parallelStream().forEach(producer -> producer.partitionsFor(words[1]));

        long gap = SECOND * producers.size() / Long.parseLong(words[4]), began = System.nanoTime();
        long steadyFrom = began + SECOND * Long.parseLong(words[5]), end = began + SECOND * Long.parseLong(words[6]);
        var sent = new AtomicLong();
        var latencies = new ConcurrentLinkedQueue<Long>();
        var threads = Executors.newCachedThreadPool();
        var runs = new ArrayList<Future<?>>();
        for (var producer : producers) {
            runs.add(threads.submit(() -> {
                var random = ThreadLocalRandom.current();
                for (long due = began + random.nextLong(gap); due < end; due = Math.max(due + gap, System.nanoTime())) {
                    LockSupport.parkNanos(due - System.nanoTime());
                    int number = random.nextInt(payloads.size());
                    long at = System.nanoTime();
                    producer.send(new ProducerRecord<>(words[1], Integer.toString(number), payloads.get(number))).get();
                    sent.incrementAndGet();
                    if (at >= steadyFrom) latencies.add(System.nanoTime() - at);
                }
                return null;
            }));
        }
        threads.shutdown();
        while (System.nanoTime() < end - SECOND / 5) {
            Thread.sleep(200);
            System.out.println(sent.getAndSet(0) + " records sent");
        }
        for (var run : runs) run.get();
        double[] ms = latencies.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
        System.out.printf(Locale.ROOT, "%d steady state records sent, %.2f ms 50th, and %.2f ms 99th%n",
            ms.length, ms[ms.length / 2], ms[ms.length * 99 / 100]);
    }
}
