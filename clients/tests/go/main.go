// The tests' driver. It answers each line of JSON with one. drivers.py has the commands.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"sennit"
)

type command struct {
	sennit.Query
	Do, Token, Authority, Topic, Key, Context, Group, Order, FailOn string
	Nodes                                                           []string
	OnlyGivenNodes                                                  bool
	TimeoutMs, Shards, Count, SleepMs, BatchEntries                 int
	Records                                                         []sennit.Record
}

type object = map[string]any

var (
	ctx     = context.Background()
	client  *sennit.Client
	session *sennit.Session
	out     = json.NewEncoder(os.Stdout)
)

func main() {
	for in := json.NewDecoder(os.Stdin); in.More(); {
		var c command
		if err := in.Decode(&c); err != nil {
			log.Fatal(err)
		}
		answer, err := obey(c)
		if err != nil {
			answer = describe(err)
		}
		say(answer)
	}
}

func say(answer any) {
	if err := out.Encode(answer); err != nil {
		log.Fatal(err)
	}
}

func describe(err error) object {
	var own *sennit.Error
	if !errors.As(err, &own) {
		return object{"error": err.Error()}
	}
	described := object{"error": own.Code, "message": own.Message, "retryable": own.Retryable}
	if errors.Is(err, sennit.ErrOutcomeUnknown) {
		described["outcome"] = "unknown"
	} else if errors.Is(err, sennit.ErrRefused) {
		described["outcome"] = "refused"
		if errors.Is(err, sennit.ErrConflict) {
			described["conflict"] = own.Conflict
		}
	}
	return described
}

func obey(c command) (object, error) {
	switch c.Do {
	case "connect":
		return object{}, connect(c)
	case "session":
		session = client.NewSession()
		return object{}, nil
	case "create":
		return object{}, client.CreateTopic(ctx, c.Topic, c.Shards)
	case "append":
		return object{"outcomes": appendAll(c.Records)}, nil
	case "abandon":
		for _, record := range c.Records {
			session.Submit(ctx, record)
		}
		client.Close()
		return object{}, nil
	case "read", "tail":
		return read(c)
	case "latest":
		entry, bookmark, err := session.Latest(ctx, c.Topic, c.Key)
		if entry == nil {
			return page(nil, bookmark), err
		}
		return page([]sennit.Entry{*entry}, bookmark), err
	case "context":
		text, err := session.CausalContext(ctx)
		return object{"context": text}, err
	case "follow":
		return object{}, session.Follow(ctx, c.Context)
	case "process":
		return nil, process(c)
	case "time":
		return measure(c)
	}
	return nil, errors.New("no such command")
}

func connect(c command) (err error) {
	config := sennit.Config{Nodes: c.Nodes, Token: c.Token, OnlyGivenNodes: c.OnlyGivenNodes}
	config.Timeout = time.Duration(c.TimeoutMs) * time.Millisecond
	if c.Authority != "" {
		pem, err := os.ReadFile(c.Authority)
		if err != nil {
			return err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLS.RootCAs.AppendCertsFromPEM(pem)
	}
	if client, err = sennit.Connect(ctx, config); err == nil {
		session = client.NewSession()
	}
	return err
}

func appendAll(records []sennit.Record) (outcomes []object) {
	var pending []sennit.Pending
	for _, record := range records {
		pending = append(pending, session.Submit(ctx, record))
	}
	for _, each := range pending {
		if stamp, err := each.Wait(ctx); err != nil {
			outcomes = append(outcomes, describe(err))
		} else {
			outcomes = append(outcomes, object{"stamp": stamp})
		}
	}
	return outcomes
}

func page(entries []sennit.Entry, bookmark sennit.Bookmark) object {
	spelled := []object{}
	for _, e := range entries {
		headers := [][]any{}
		for _, header := range e.Headers {
			headers = append(headers, []any{header.Name, header.Value})
		}
		spelled = append(spelled, object{"stamp": e.Stamp, "origin": e.Origin, "timeMs": e.Time.UnixMilli(), "shards": e.Shards,
			"key": e.Key, "headers": headers, "data": e.Data})
	}
	return object{"entries": spelled, "bookmark": bookmark}
}

func read(c command) (object, error) {
	pages := session.Read(ctx, c.Query)
	if c.Do == "tail" {
		pages = session.Tail(ctx, c.Query)
	}
	for each, err := range pages {
		if err != nil {
			return nil, err
		}
		say(page(each.Entries, each.Bookmark))
	}
	return object{}, nil
}

func process(c command) error {
	group := sennit.Group{Name: c.Group, Topics: c.Topics, Order: c.Order, BatchEntries: c.BatchEntries}
	return session.Process(ctx, group, func(_ context.Context, entries []sennit.Entry) (*sennit.Record, error) {
		var texts []string
		for _, entry := range entries {
			texts = append(texts, string(entry.Data))
		}
		if slices.Contains(texts, c.FailOn) {
			return nil, errors.New("handler")
		}
		time.Sleep(time.Duration(c.SleepMs) * time.Millisecond)
		return &sennit.Record{Topic: c.Topic, Keys: texts[:1], Data: []byte(strings.Join(texts, " ")),
			Headers: []sennit.Header{{Name: "by", Value: []byte("a, b")}}}, nil
	})
}

func measure(c command) (object, error) {
	data, random := make([]byte, 200), rand.NewChaCha8([32]byte{})
	record := func(number int) sennit.Record {
		_, _ = random.Read(data)
		return sennit.Record{Topic: c.Topic, Keys: []string{strconv.Itoa(number % 10_000)}, Data: data}
	}
	began := time.Now()
	pending := make([]sennit.Pending, c.Count)
	for number := range pending {
		pending[number] = session.Submit(ctx, record(number))
	}
	for _, each := range pending {
		if _, err := each.Wait(ctx); err != nil {
			return nil, err
		}
	}
	appending, count := time.Since(began), 0
	for page, err := range session.Read(ctx, sennit.Query{Topics: []string{c.Topic}}) {
		if err != nil {
			return nil, err
		}
		count += len(page.Entries)
	}
	reading := time.Since(began) - appending
	lone := make([]int64, 5000)
	for number := range lone {
		began := time.Now()
		if _, err := session.Append(ctx, record(number)); err != nil {
			return nil, err
		}
		lone[number] = time.Since(began).Microseconds()
	}
	return object{"appendingS": appending.Seconds(), "readingS": reading.Seconds(), "read": count, "loneUs": lone}, nil
}
