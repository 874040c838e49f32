package sennit

import (
	"context"
	"slices"
	"time"
)

const (
	maxBodyBytes = 16 << 20
	// A batch is full at this size, or this weight.
	batchBytes  = 1 << 20
	batchWeight = 10_000
	// A plain entry weighs 1. A request may have only 2,000 with several keys or with conditions.
	heavyWeight = batchWeight / 2000
	// Submit waits while a topic has so many batches unsent.
	maxQueuedBatches = 8
)

// Append returns the entry's stamp once it is durable. It retries by itself, and never appends twice.
func (s *Session) Append(ctx context.Context, record Record) (Stamp, error) {
	return s.Submit(ctx, record).Wait(ctx)
}

// Submit queues a copy of the record, and waits only if too much is queued. The context limits only that wait.
//
// Records of one topic that have the same single key, and no tags or guards, are appended in the order of submission.
// One whose outcome is unknown may land after later ones.
func (s *Session) Submit(ctx context.Context, record Record) Pending {
	if ctx.Err() != nil {
		return refused(cancelled(ctx))
	}
	encoded := putRecord(make([]byte, 0, 512), &record)
	if len(encoded) > maxBodyBytes {
		return refused(&Error{Code: "too_large", Message: "a request may have 16 MiB"})
	}
	weight := 1
	if len(record.Keys) > 1 || len(record.OtherKeys) > 0 || record.hasConditions() {
		weight = heavyWeight
	}
	for {
		pending, room := s.enqueue(record.Topic, encoded, weight)
		if room == nil {
			return pending
		}
		select {
		case <-room:
		case <-ctx.Done():
			return refused(cancelled(ctx))
		}
	}
}

// A Pending is an append that has been submitted.
type Pending struct {
	batch *batch
	index int
}

// Wait returns the append's outcome. If the context ends first, the append goes on, and you can wait again.
func (p Pending) Wait(ctx context.Context) (Stamp, error) {
	select {
	case <-p.batch.done:
	default:
		select {
		case <-p.batch.done:
		case <-ctx.Done():
			return "", cancelled(ctx).ofAppend(true)
		}
	}
	item := &p.batch.items[p.index]
	if item.stamp == "" {
		return "", item.err.ofAppend(item.isInDoubt)
	}
	return item.stamp, nil
}

func refused(err *Error) Pending {
	b := &batch{items: []item{{err: err}}, done: make(chan struct{})}
	close(b.done)
	return Pending{b, 0}
}

// A queue holds a session's unsent batches for one topic. It exists while a sender drains it.
// Requests that are in flight together have no order, so the sender sends one at a time.
type queue struct{ batches []*batch }

type batch struct {
	body   []byte
	items  []item
	weight int
	newest time.Time
	// These are closed when the batch leaves the queue, and when its items are final.
	taken, done chan struct{}
}

// enqueue gives either the append, or a channel on which to wait for room.
func (s *Session) enqueue(topic string, encoded []byte, weight int) (Pending, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := s.queues[topic]
	if q == nil {
		q = &queue{}
		if !s.client.startSender(func() { s.drain(topic, q) }) {
			return refused(mistake("the client is closed")), nil
		}
		s.queues[topic] = q
	}
	count := len(q.batches)
	if count == 0 || !q.batches[count-1].hasRoom(len(encoded), weight) {
		if count == maxQueuedBatches {
			return Pending{}, q.batches[0].taken
		}
		q.batches = append(q.batches, &batch{taken: make(chan struct{}), done: make(chan struct{})})
	}
	b := q.batches[len(q.batches)-1]
	b.items = append(b.items, item{start: len(b.body), end: len(b.body) + len(encoded)})
	b.body, b.weight, b.newest = append(b.body, encoded...), b.weight+weight, time.Now()
	return Pending{b, len(b.items) - 1}, nil
}

func (b *batch) hasRoom(bytes, weight int) bool {
	return len(b.body)+bytes <= batchBytes && b.weight+weight <= batchWeight
}

func (s *Session) drain(topic string, q *queue) {
	var lastSuccess time.Time
	for {
		s.mu.Lock()
		if len(q.batches) == 0 {
			delete(s.queues, topic)
			s.mu.Unlock()
			return
		}
		b := q.batches[0]
		q.batches = q.batches[1:]
		s.mu.Unlock()
		close(b.taken)
		// In an outage, each batch would otherwise add its timeout to the wait of those behind it.
		if min(time.Since(b.newest), time.Since(lastSuccess)) > s.client.config.Timeout {
			fail(b.items, &Error{Code: "unavailable", Message: "it timed out behind earlier appends", Retryable: true})
		} else {
			s.deliver(topic, b.body, b.items)
			if slices.ContainsFunc(b.items, func(it item) bool { return it.stamp != "" }) {
				lastSuccess = time.Now()
			}
		}
		b.body = nil
		close(b.done)
	}
}
