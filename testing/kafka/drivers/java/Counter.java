import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;

/** Counts a topic's values by their last character, until it is stopped. Arguments: bootstrap, input, output, folder. */
public class Counter {
    public static void main(String[] arguments) {
        var settings = new Properties();
        settings.put("bootstrap.servers", arguments[0]);
        settings.put("state.dir", arguments[3]);
        settings.put("application.id", "counter");
        settings.put("commit.interval.ms", 200);
        settings.put("default.key.serde", Serdes.StringSerde.class);
        settings.put("default.value.serde", Serdes.StringSerde.class);
        var builder = new StreamsBuilder();
        builder.<String, String>stream(arguments[1])
            .groupBy((key, value) -> value.substring(value.length() - 1))
            .count()
            .toStream()
            .mapValues(count -> count.toString())
            .to(arguments[2]);
        var streams = new KafkaStreams(builder.build(), settings);
        Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
        streams.start();
    }
}
