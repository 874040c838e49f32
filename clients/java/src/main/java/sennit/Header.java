package sennit;

/** A name and a value. A Kafka producer may leave the value null. */
public record Header(String name, byte[] value) {}
