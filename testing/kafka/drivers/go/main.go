// Does one job with franz-go or sarama, whichever the argument names. clients.py describes jobs.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"log"
	"os"
)

type Header struct {
	Name  string `json:"name"`
	Value []byte `json:"value"`
}

type Item struct {
	Key       []byte   `json:"key"`
	Value     []byte   `json:"value"`
	Headers   []Header `json:"headers"`
	Timestamp int64    `json:"timestamp"`
	Partition int32    `json:"partition"`
	Offset    int64    `json:"offset"`
}

type Job struct {
	Bootstrap, Topic, Compression, Group, Authority, Token string
	Records                                                []Item
	Count                                                  int
	Idempotent                                             bool
}

func (job Job) tls() *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(job.Authority)))
	return &tls.Config{RootCAs: roots}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	var job Job
	check(json.NewDecoder(os.Stdin).Decode(&job))
	run := map[string]func(Job) []Item{"franz": franzConsume, "sarama": saramaConsume}
	if job.Records != nil {
		run = map[string]func(Job) []Item{"franz": franzProduce, "sarama": saramaProduce}
	}
	check(json.NewEncoder(os.Stdout).Encode(run[os.Args[1]](job)))
}
