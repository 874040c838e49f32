import com.fasterxml.jackson.databind.ObjectMapper;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Does one job with Kafka's own client. clients.py describes jobs. */
public class Driver {
    record Header(String name, byte[] value) {}
    record Item(byte[] key, byte[] value, List<Header> headers, Long timestamp, Integer partition, Long offset) {}
    record Job(String bootstrap, String topic, List<Item> records, String compression, int count, String group,
               String authority, String token, boolean idempotent) {}

    public static void main(String[] arguments) throws Exception {
        var json = new ObjectMapper();
        var job = json.readValue(System.in, Job.class);
        var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", job.bootstrap));
        if (job.token != null) {
            settings.putAll(Map.of(
                "security.protocol", "SASL_SSL",
                "ssl.truststore.type", "PEM",
                "ssl.truststore.location", job.authority,
                "sasl.mechanism", "PLAIN",
                "sasl.jaas.config", "org.apache.kafka.common.security.plain.PlainLoginModule required "
                    + "username=\"token\" password=\"" + job.token + "\";"));
        }
        json.writeValue(System.out, job.records != null ? produce(job, settings) : consume(job, settings));
    }

    static List<Item> produce(Job job, Map<String, Object> settings) throws Exception {
        settings.put("compression.type", job.compression);
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            var sends = new ArrayList<Future<RecordMetadata>>();
            for (var item : job.records) {
                var record = new ProducerRecord<>(job.topic, item.partition, item.timestamp, item.key, item.value);
                item.headers.forEach(header -> record.headers().add(header.name, header.value));
                sends.add(producer.send(record));
            }
            var places = new ArrayList<Item>();
            for (var send : sends) {
                places.add(new Item(null, null, null, null, send.get().partition(), send.get().offset()));
            }
            return places;
        }
    }

    static List<Item> consume(Job job, Map<String, Object> settings) {
        settings.put("auto.offset.reset", "earliest");
        if (job.group != null) settings.put("group.id", job.group);
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            if (job.group != null) {
                consumer.subscribe(List.of(job.topic));
            } else {
                var partitions = consumer.partitionsFor(job.topic).stream();
                consumer.assign(partitions.map(it -> new TopicPartition(job.topic, it.partition())).toList());
            }
            var items = new ArrayList<Item>();
            while (items.size() < job.count) {
                for (var it : consumer.poll(Duration.ofMillis(100))) {
                    var headers = new ArrayList<Header>();
                    it.headers().forEach(header -> headers.add(new Header(header.key(), header.value())));
                    items.add(new Item(it.key(), it.value(), headers, it.timestamp(), it.partition(), it.offset()));
                }
            }
            return items;
        }
    }
}
