import com.fasterxml.jackson.databind.ObjectMapper;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Runs consumers until its input ends, and prints the events of group_history.py. Arguments: topics, and each one's settings. */
public class Members {
    static final ObjectMapper JSON = new ObjectMapper();

    static void note(String kind, Object member, TopicPartition of, long offset, long ms, String value) {
        var line = JSON.valueToTree(List.of(kind, member, of.topic(), of.partition(), offset, ms, value));
        System.out.println(line);
    }

    /** Only an interceptor hears of automatic commits. */
    public static class Commits implements ConsumerInterceptor<String, String> {
        Object member;

        public void configure(Map<String, ?> settings) { member = settings.get("client.id"); }
        public ConsumerRecords<String, String> onConsume(ConsumerRecords<String, String> records) { return records; }
        public void close() {}

        public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
            offsets.forEach((of, it) -> note("committed", member, of, it.offset(), System.currentTimeMillis(), ""));
        }
    }

    static void consume(List<String> topics, Properties settings) {
        var member = settings.get("client.id");
        settings.put("interceptor.classes", Commits.class.getName());
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(topics, new ConsumerRebalanceListener() {
            public void onPartitionsRevoked(Collection<TopicPartition> all) {}

            public void onPartitionsAssigned(Collection<TopicPartition> all) {
                all.forEach(it -> note("assigned", member, it, 0, System.currentTimeMillis(), ""));
            }
        });
        while (true) {
            var ms = System.currentTimeMillis();
            for (var it : consumer.poll(Duration.ofMillis(100))) {
                note("got", member, new TopicPartition(it.topic(), it.partition()), it.offset(), ms, it.value());
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            System.exit(1);
        });
        for (var settings : JSON.readValue(arguments[1], Properties[].class)) {
            new Thread(() -> consume(List.of(arguments[0].split(",")), settings)).start();
        }
        System.in.readAllBytes();
        System.exit(0);
    }
}
