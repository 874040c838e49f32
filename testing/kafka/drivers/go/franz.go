package main

import (
	"context"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
)

func franzClient(job Job, options ...kgo.Opt) *kgo.Client {
	options = append(options, kgo.SeedBrokers(strings.Split(job.Bootstrap, ",")...))
	if job.Token != "" {
		login := plain.Auth{User: "token", Pass: job.Token}
		options = append(options, kgo.DialTLSConfig(job.tls()), kgo.SASL(login.AsMechanism()))
	}
	if job.Group != "" {
		options = append(options, kgo.ConsumerGroup(job.Group))
	}
	return must(kgo.NewClient(options...))
}

func franzProduce(job Job) (places []Item) {
	codecs := map[string]kgo.CompressionCodec{
		"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(),
		"lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
	}
	client := franzClient(job, kgo.ProducerBatchCompression(codecs[job.Compression]))
	defer client.Close()
	var records []*kgo.Record
	for _, item := range job.Records {
		record := &kgo.Record{Topic: job.Topic, Key: item.Key, Value: item.Value}
		if item.Timestamp != 0 {
			record.Timestamp = time.UnixMilli(item.Timestamp)
		}
		for _, header := range item.Headers {
			record.Headers = append(record.Headers, kgo.RecordHeader{Key: header.Name, Value: header.Value})
		}
		records = append(records, record)
	}
	check(client.ProduceSync(context.Background(), records...).FirstErr())
	for _, record := range records {
		places = append(places, Item{Partition: record.Partition, Offset: record.Offset})
	}
	return places
}

func franzConsume(job Job) (items []Item) {
	client := franzClient(job, kgo.ConsumeTopics(job.Topic))
	defer client.Close()
	for len(items) < job.Count {
		fetches := client.PollFetches(context.Background())
		check(fetches.Err())
		for _, it := range fetches.Records() {
			var headers []Header
			for _, header := range it.Headers {
				headers = append(headers, Header{header.Key, header.Value})
			}
			items = append(items, Item{it.Key, it.Value, headers, it.Timestamp.UnixMilli(), it.Partition, it.Offset})
		}
	}
	if job.Group != "" {
		check(client.CommitUncommittedOffsets(context.Background()))
	}
	return items
}
