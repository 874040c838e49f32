"""Producers that share a token's quota have records stored twice, and others refused for good, with no fault.

One node, and a quota of 100 KB a second. Twenty of sarama's producers with default settings each send 20 KB a second for 17 s.
Each record must be stored once. The control has no quota.

Promise: docs/SECURITY.md, "A client over its quota is slowed, and loses nothing. The token's connections take turns."
Cause: crates/kafka/src/quota.rs. `Arrears::admit` lends a connection 15 s of the whole quota, but it repays at its share of that.
So the answer of a stored batch outlasts the client's 30 s, and the batch is sent again. And once others have the token's credit,
each attempt of a connection that owes nothing is met by a closing, until its three retries are spent.
"""

import time
from collections import Counter

from kafka_programs import Program, go_program
from script import CONTROL, folder, judge, say, wait_until
from secure_rig import SecureCluster

TOPICS, COUNT = [f"orders{n}" for n in range(20)], 350
SARAMA = r"""
package main
import ("crypto/tls"; "crypto/x509"; "fmt"; "os"; "strconv"; "time"; "github.com/IBM/sarama")
func main() {
  pem, _ := os.ReadFile(os.Args[2])
  config, roots := sarama.NewConfig(), x509.NewCertPool()
  roots.AppendCertsFromPEM(pem)
  config.Producer.Return.Successes, config.Net.TLS.Enable, config.Net.TLS.Config = true, true, &tls.Config{RootCAs: roots}
  config.Net.SASL.Enable, config.Net.SASL.User, config.Net.SASL.Password = true, "token", os.Args[3]
  producer, err := sarama.NewAsyncProducer([]string{os.Args[1]}, config)
  if err != nil { panic(err) }
  count, _ := strconv.Atoi(os.Args[4])
  go func() {
    for n := range count {
      producer.Input() <- &sarama.ProducerMessage{Topic: os.Args[5], Value: sarama.StringEncoder(fmt.Sprintf("%05d%995s", n, ""))}
      time.Sleep(50 * time.Millisecond)
    }
  }()
  for range count {
    select {
    case <-producer.Successes(): fmt.Println(`["outcome", "acknowledged"]`)
    case it := <-producer.Errors(): fmt.Printf("[\"outcome\", %q]\n", it.Err.Error())
    }
  }
}
"""


def shows_bug():
    sarama, cluster = go_program(SARAMA), SecureCluster(folder(), {"east": 1})
    client = cluster.connect()
    for name in TOPICS:
        client.create_topic(name, 1)
    token = cluster.add_token("shop", "--append", "all", "--read", "all", wait=0)
    if not CONTROL:
        cluster.must("token", "quota", "shop", "--append", "100KB")
    time.sleep(1.5)
    settings = cluster.kafka()
    producers = [Program(*sarama, settings["bootstrap.servers"], settings["ssl.ca.location"], token, COUNT, name) for name in TOPICS]
    assert wait_until(lambda: all(len(it.all("outcome")) == COUNT for it in producers), 150, 1)
    say("outcomes:", dict(Counter(outcome for it in producers for (outcome,) in it.all("outcome"))))
    stored = [[it.data[:5] for it in client.session().read(client.topic(name))] for name in TOPICS]
    missing, doubled = sum(COUNT - len(set(it)) for it in stored), sum(len(it) - len(set(it)) for it in stored)
    say(missing, "records are missing, and", doubled, "are stored twice")
    return missing or doubled


judge(shows_bug)
