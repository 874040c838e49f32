package main

import (
	"context"
	"strings"
	"time"

	"github.com/IBM/sarama"
)

func saramaClient(job Job) sarama.Client {
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	if job.Compression != "" {
		check(config.Producer.Compression.UnmarshalText([]byte(job.Compression)))
	}
	if job.Idempotent {
		config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	}
	if job.Token != "" {
		config.Net.TLS.Enable, config.Net.TLS.Config = true, job.tls()
		config.Net.SASL.Enable, config.Net.SASL.User, config.Net.SASL.Password = true, "token", job.Token
	}
	return must(sarama.NewClient(strings.Split(job.Bootstrap, ","), config))
}

func nullable(bytes []byte) sarama.Encoder {
	if bytes == nil {
		return nil
	}
	return sarama.ByteEncoder(bytes)
}

func saramaProduce(job Job) (places []Item) {
	producer := must(sarama.NewSyncProducerFromClient(saramaClient(job)))
	var messages []*sarama.ProducerMessage
	for _, item := range job.Records {
		message := &sarama.ProducerMessage{Topic: job.Topic, Key: nullable(item.Key), Value: nullable(item.Value)}
		if item.Timestamp != 0 {
			message.Timestamp = time.UnixMilli(item.Timestamp)
		}
		for _, header := range item.Headers {
			message.Headers = append(message.Headers, sarama.RecordHeader{Key: []byte(header.Name), Value: header.Value})
		}
		messages = append(messages, message)
	}
	if err := producer.SendMessages(messages); err != nil {
		check(err.(sarama.ProducerErrors)[0])
	}
	for _, message := range messages {
		places = append(places, Item{Partition: message.Partition, Offset: message.Offset})
	}
	return places
}

// Where every partition's messages meet. It is also a group's handler.
type inbox chan *sarama.ConsumerMessage

func (inbox) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (inbox) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (messages inbox) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		session.MarkMessage(message, "")
		messages <- message
	}
	return nil
}

func saramaConsume(job Job) (items []Item) {
	client, messages := saramaClient(job), make(inbox, 1<<20)
	if job.Group != "" {
		group := must(sarama.NewConsumerGroupFromClient(job.Group, client))
		defer group.Close()
		go func() {
			for group.Consume(context.Background(), []string{job.Topic}, messages) == nil {
			}
		}()
	} else {
		consumer := must(sarama.NewConsumerFromClient(client))
		for _, index := range must(consumer.Partitions(job.Topic)) {
			go func() {
				for message := range must(consumer.ConsumePartition(job.Topic, index, sarama.OffsetOldest)).Messages() {
					messages <- message
				}
			}()
		}
	}
	for len(items) < job.Count || len(messages) > 0 {
		it := <-messages
		var headers []Header
		for _, header := range it.Headers {
			headers = append(headers, Header{string(header.Key), header.Value})
		}
		items = append(items, Item{it.Key, it.Value, headers, it.Timestamp.UnixMilli(), it.Partition, it.Offset})
	}
	return items
}
