// Does one job with kafkajs. clients.py describes jobs.
const { readFileSync } = require("node:fs");
const { CompressionTypes, Kafka, logLevel } = require("kafkajs");

const job = JSON.parse(readFileSync(0));
const decode = (text) => (text === null ? null : Buffer.from(text, "base64"));
const encode = (bytes) => bytes?.toString("base64") ?? null;

async function produce(kafka) {
  const producer = kafka.producer({ idempotent: job.idempotent });
  await producer.connect();
  const messages = job.records.map(({ key, value, timestamp, headers }) => {
    const byName = {};
    for (const { name, value } of headers) (byName[name] ??= []).push(decode(value));
    return { key: decode(key), value: decode(value), timestamp: timestamp ?? undefined, headers: byName };
  });
  const compression = { none: CompressionTypes.None, gzip: CompressionTypes.GZIP }[job.compression];
  await producer.send({ topic: job.topic, messages, compression });
  await producer.disconnect();
  // It does not say where each record went.
  return [];
}

async function consume(kafka) {
  const consumer = kafka.consumer({ groupId: job.group, maxWaitTimeInMs: 200 });
  await consumer.connect();
  await consumer.subscribe({ topic: job.topic, fromBeginning: true });
  const items = [];
  await new Promise((resolve, reject) => {
    const eachMessage = async ({ partition, message: { key, value, headers, timestamp, offset } }) => {
      const each = ([name, values]) => [values].flat().map((value) => ({ name, value: encode(value) }));
      const content = { key: encode(key), value: encode(value), headers: Object.entries(headers).flatMap(each) };
      items.push({ ...content, timestamp: Number(timestamp), partition, offset: Number(offset) });
      if (items.length >= job.count) resolve();
    };
    consumer.run({ eachMessage }).catch(reject);
  });
  await consumer.disconnect();
  return items;
}

const security = job.token && {
  ssl: { ca: readFileSync(job.authority) },
  sasl: { mechanism: "plain", username: "token", password: job.token },
};
const kafka = new Kafka({ brokers: job.bootstrap.split(","), logLevel: logLevel.ERROR, ...security });
(job.records ? produce : consume)(kafka).then((items) => console.log(JSON.stringify(items)));
