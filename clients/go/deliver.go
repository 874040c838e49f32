package sennit

import (
	"context"
	"net/url"
	"slices"
	"time"
)

// An item is one entry of a batch, and what its attempts have shown.
type item struct {
	// Its bytes in the batch's body.
	start, end int
	stamp      Stamp
	err        *Error
	// Some attempt may have appended it.
	isInDoubt bool
}

func fail(items []item, err *Error) {
	for i := range items {
		items[i].err = err
	}
}

// deliver gives each item a stamp or an error. Every attempt has the same key and body, so the region appends each entry once.
func (s *Session) deliver(topic string, body []byte, items []item) {
	if len(items) == 0 {
		return
	}
	ctx := context.Background()
	key, err := s.client.newKey(ctx)
	var contexts []string
	if err == nil {
		contexts, err = s.snapshot(ctx, maxContexts)
	}
	if err != nil {
		fail(items, err)
		return
	}
	r := request{
		method:         "POST",
		path:           "/v1/append/batch",
		query:          url.Values{"topic": {topic}, "context": contexts},
		idempotencyKey: key,
		contentType:    fieldsType,
		body:           body[items[0].start:items[len(items)-1].end],
	}
	err = s.client.retry(ctx, func(a attempt) *Error {
		answer, began := &problem{}, time.Now()
		err := s.client.exchange(ctx, a, r, answer)
		// A quota has held the answer, and each node has a quota of its own.
		if time.Since(began) > firstPatience {
			s.client.passOver(a.node)
		}
		if err != nil {
			answer = &problem{}
			if err.batch != nil {
				answer = err.batch
			}
		} else if len(answer.Stamps) != len(items) || slices.Contains(answer.Stamps, "") {
			answer, err = &problem{}, &Error{Code: "corrupt", Message: "the answer lacks stamps"}
		}
		s.replace(contexts, answer.Context)
		note(items, answer, err)
		return err
	})

	// One mistaken entry fails a request before any is appended, so the others go again without it.
	// To halve the rest keeps the cost near n log n if many are mistaken.
	if at, ok := mistaken(items, err); ok {
		middle := (at + 1 + len(items)) / 2
		s.deliver(topic, body, items[:at])
		s.deliver(topic, body, items[at+1:middle])
		s.deliver(topic, body, items[middle:])
	}
}

// note records what one attempt showed of each item.
func note(items []item, answer *problem, err *Error) {
	own := map[int]*Error{}
	for _, p := range answer.Errors {
		if p.Entry != nil {
			own[*p.Entry] = p.asError()
		}
	}
	for i := range items {
		it := &items[i]
		if i < len(answer.Stamps) && answer.Stamps[i] != "" {
			it.stamp = answer.Stamps[i]
			continue
		}
		if it.err = own[i]; it.err == nil {
			it.err = err
		}
		it.isInDoubt = it.isInDoubt || !it.err.appendedNone
	}
}

// mistaken finds the entry that failed the request, if the others are safe to send under another key.
func mistaken(items []item, err *Error) (int, bool) {
	if err == nil || err.Retryable || err.batch == nil || err.batch.Entry == nil || len(err.batch.Errors) > 0 {
		return 0, false
	}
	at := *err.batch.Entry
	mayBeAppended := func(it item) bool { return it.isInDoubt || it.stamp != "" }
	return at, at >= 0 && at < len(items) && !slices.ContainsFunc(items, mayBeAppended)
}
