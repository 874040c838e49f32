import java.io.StringReader;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;

/** Counts the values of `orders` by their last character, and prints each count. Its argument is its settings. */
public class Counts {
    public static void main(String[] arguments) throws Exception {
        var settings = new Properties();
        settings.load(new StringReader(arguments[0]));
        settings.put("default.key.serde", Serdes.StringSerde.class);
        settings.put("default.value.serde", Serdes.StringSerde.class);
        var builder = new StreamsBuilder();
        builder.<String, String>stream("orders")
            .groupBy((key, value) -> value.substring(value.length() - 1))
            .count()
            .toStream()
            .foreach((key, count) -> System.out.println("[\"" + key + "\", " + count + "]"));
        var streams = new KafkaStreams(builder.build(), settings);
        streams.setUncaughtExceptionHandler(error -> {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
            return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
        });
        streams.start();
        System.in.readAllBytes();
        streams.close();
    }
}
