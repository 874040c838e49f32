import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;

/**
 * Sums a topic's amounts by key, and copies its records with their headers, until it is stopped.
 * Arguments: bootstrap, input, sums, copies, folder.
 */
public class Balances {
    public static void main(String[] arguments) {
        var settings = new Properties();
        settings.put("bootstrap.servers", arguments[0]);
        settings.put("state.dir", arguments[4]);
        settings.put("application.id", "balances-" + arguments[1]);
        settings.put("commit.interval.ms", 200);
        settings.put("default.key.serde", Serdes.StringSerde.class);
        settings.put("default.value.serde", Serdes.StringSerde.class);
        var builder = new StreamsBuilder();
        var transfers = builder.<String, String>stream(arguments[1]);
        transfers.groupBy((account, amount) -> account)
            .reduce((sum, amount) -> Long.toString(Long.parseLong(sum) + Long.parseLong(amount)))
            .toStream()
            .to(arguments[2]);
        transfers.to(arguments[3]);
        var streams = new KafkaStreams(builder.build(), settings);
        Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
        streams.start();
    }
}
