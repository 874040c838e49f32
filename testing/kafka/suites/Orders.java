import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.utils.Utils;
import org.springframework.context.annotation.*;
import org.springframework.kafka.annotation.*;
import org.springframework.kafka.config.*;
import org.springframework.kafka.core.*;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;

/** A Spring Kafka service with a declared topic, a listener, retry topics and dead letters. It takes a file of clients' settings. */
@Configuration
@EnableKafka
public class Orders {
    static final Map<String, Object> SETTINGS = new HashMap<>();
    static final CountDownLatch HANDLED = new CountDownLatch(990), DEAD = new CountDownLatch(10);

    @Bean KafkaAdmin admin() { return new KafkaAdmin(SETTINGS); }
    @Bean NewTopic topic() { return TopicBuilder.name("orders").partitions(6).config("compression.type", "lz4").build(); }
    @Bean ThreadPoolTaskScheduler scheduler() { return new ThreadPoolTaskScheduler(); }
    @Bean KafkaTemplate<String, String> defaultRetryTopicKafkaTemplate() { return new KafkaTemplate<>(new DefaultKafkaProducerFactory<>(SETTINGS)); }

    @Bean
    ConcurrentKafkaListenerContainerFactory<String, String> kafkaListenerContainerFactory() {
        var factory = new ConcurrentKafkaListenerContainerFactory<String, String>();
        factory.setConsumerFactory(new DefaultKafkaConsumerFactory<>(SETTINGS));
        return factory;
    }

    @RetryableTopic
    @KafkaListener(topics = "orders", groupId = "shipping")
    public void ship(String order) {
        if (order.endsWith("99")) throw new IllegalStateException("out of stock");
        HANDLED.countDown();
    }

    @DltHandler
    public void giveUp(String order) { DEAD.countDown(); }

    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
        SETTINGS.putAll(Utils.propsToStringMap(Utils.loadProps(arguments[0])));
        for (var part : List.of("key", "value")) {
            SETTINGS.put(part + ".serializer", "org.apache.kafka.common.serialization.StringSerializer");
            SETTINGS.put(part + ".deserializer", "org.apache.kafka.common.serialization.StringDeserializer");
        }
        SETTINGS.put("auto.offset.reset", "earliest");
        var template = new AnnotationConfigApplicationContext(Orders.class).getBean(KafkaTemplate.class);
        for (int number = 0; number < 1000; number++) template.send("orders", "key-" + number, "order " + number);
        var isDone = HANDLED.await(90, TimeUnit.SECONDS) && DEAD.await(90, TimeUnit.SECONDS);
        System.exit(isDone && template.partitionsFor("orders").size() == 6 ? 0 : 1);
    }
}
