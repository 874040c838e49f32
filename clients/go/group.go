package sennit

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// A node ends a member after 4 s without a request.
	heartbeatInterval = time.Second
	// A handler that is stuck for longer loses its shards.
	longestHandling = 5 * time.Minute
	// A node may take 10 s to commit, and 20 s to create a group.
	groupPatience = 25 * time.Second
	// After a failure, a member waits this long before it reads again.
	groupPause = 50 * time.Millisecond
)

// A Group is a consumer group. Its first member creates it, and fixes its topics, order and start.
type Group struct {
	Name   string
	Topics []string
	// Order is "causal", in which one member works and the others stand by, or "per-key". The default is "causal".
	Order string
	// Start is as in [Query].
	Start string
	// BatchEntries limits what a handler gets at once. The default is 100.
	BatchEntries int
}

// A Handler returns the result of some entries, or nil. A result may have no tags or guards.
type Handler func(ctx context.Context, entries []Entry) (*Record, error)

// Process is a member of the group until the context ends, the handler fails, or an error cannot pass. It returns that error.
//
// Each result is appended atomically with the group's place, so each entry counts in exactly one result.
// After a failure the handler may get entries again, so what it does outside the log happens at least once.
func (s *Session) Process(ctx context.Context, group Group, handle Handler) error {
	for {
		m, err := s.joinGroup(ctx, group)
		if err == nil {
			var handlers error
			if err, handlers = m.work(ctx, handle); handlers != nil {
				return handlers
			}
		}
		if !err.Retryable && err.Code != "unknown_member" {
			return err
		}
	}
}

// A member lives on the node at which it joined.
type member struct {
	session    *Session
	node, path string
	limit      int
}

func (s *Session) joinGroup(ctx context.Context, group Group) (*member, *Error) {
	contexts, err := s.snapshot(ctx, maxContexts)
	if err != nil {
		return nil, err
	}
	query := url.Values{"topic": {strings.Join(group.Topics, ",")}}
	setIfGiven(query, "context", strings.Join(contexts, ","))
	setIfGiven(query, "order", group.Order)
	setIfGiven(query, "start", group.Start)
	r := request{method: "POST", path: "/v1/groups/" + url.PathEscape(group.Name) + "/members", query: query}
	var answer struct{ Member string }
	var node string
	err = s.client.retry(ctx, func(a attempt) *Error {
		node = a.node
		return s.client.exchange(ctx, attempt{node, groupPatience}, r, &answer)
	})
	return &member{s, node, r.path + "/" + url.PathEscape(answer.Member), cmp.Or(group.BatchEntries, 100)}, err
}

// work ends with an error of the member's, or one of the handler's. Every read starts from the stored place, so after any
// failure of a commit it is right to read again.
func (m *member) work(ctx context.Context, handle Handler) (*Error, error) {
	defer m.send(context.WithoutCancel(ctx), firstPatience, request{method: "DELETE", path: m.path})
	var covered []string
	for {
		stop := m.keepAlive(ctx)
		page, err := m.read(ctx)
		stop()
		covered = m.session.replace(covered, page.context)
		if len(page.Entries) > 0 {
			result, failure := m.handle(ctx, handle, page.Entries)
			if failure != nil {
				return nil, failure
			}
			stop = m.keepAlive(ctx)
			err = m.commit(ctx, page.batch, result)
			stop()
		}
		switch {
		case err == nil:
		case err.Code == "replaced" || err.Code == "unknown":
			time.Sleep(groupPause)
		default:
			if err.Retryable {
				m.session.client.passOver(m.node)
				time.Sleep(groupPause)
			}
			return err, nil
		}
	}
}

func (m *member) read(ctx context.Context) (wirePage, *Error) {
	r := request{method: "POST", path: m.path + "/read", query: url.Values{"limit": {strconv.Itoa(m.limit)}}, accept: fieldsType}
	body, failure := m.session.client.open(ctx, attempt{m.node, longestSilence}, r)
	if failure != nil {
		return wirePage{}, failure
	}
	defer body.Close()
	page, err := newDecoder(body).page()
	if err != nil {
		return wirePage{}, unreachable(ctx, m.node, err)
	}
	return page, page.problem
}

func (m *member) handle(ctx context.Context, handle Handler, entries []Entry) (*Record, error) {
	defer m.keepAlive(ctx)()
	return handle(ctx, entries)
}

// keepAlive sends heartbeats until it is stopped. A handler may take long, and so may an answer that a quota slows.
func (m *member) keepAlive(ctx context.Context) context.CancelFunc {
	alive, stop := context.WithTimeout(ctx, longestHandling)
	go func() {
		for {
			select {
			case <-alive.Done():
				return
			case <-time.After(heartbeatInterval):
				m.send(alive, firstPatience, request{method: "POST", path: m.path + "/heartbeat"})
			}
		}
	}()
	return stop
}

func (m *member) commit(ctx context.Context, batch string, result *Record) *Error {
	contexts, err := m.session.snapshot(ctx, maxContexts)
	if err != nil {
		return err
	}
	r := request{method: "POST", path: m.path + "/commit", query: url.Values{"batch": {batch}, "context": contexts}}
	if result != nil {
		if result.hasConditions() {
			return mistake("a group's result may have no tags or guards")
		}
		r.body, r.query["topic"], r.query["key"] = result.Data, []string{result.Topic}, result.Keys
		for _, other := range result.OtherKeys {
			r.query.Add("key_on", other.Topic+":"+other.Key)
		}
		for _, header := range result.Headers {
			if strings.Contains(header.Name, "=") {
				return mistake("in a group's result, a header's name may not have an equals sign")
			}
			r.query.Add("header", header.Name+"="+string(header.Value))
		}
	}
	var answer struct{ Context string }
	err = m.session.client.exchange(ctx, attempt{m.node, groupPatience}, r, &answer)
	m.session.replace(contexts, answer.Context)
	return err
}

// send makes a request whose failure the member's next one would show.
func (m *member) send(ctx context.Context, patience time.Duration, r request) {
	_ = m.session.client.exchange(ctx, attempt{m.node, patience}, r, &struct{}{})
}
