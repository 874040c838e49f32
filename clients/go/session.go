package sennit

import (
	"context"
	"net/url"
	"slices"
	"sync"
)

// A request may carry this many contexts.
const maxContexts = 64

// A Session is a chain of causes: each append follows, in every region, all that the session had read or had seen
// acknowledged. It is cheap, and safe for concurrent use. Appends are batched only with those of the same session.
type Session struct {
	client *Client

	mu sync.Mutex
	// Only a node can merge contexts, so there is one for each answer that no later request has covered.
	contexts []string
	queues   map[string]*queue
}

// NewSession starts a session that has seen nothing.
func (c *Client) NewSession() *Session {
	return &Session{client: c, queues: map[string]*queue{}}
}

// CausalContext gives a short string that stands for all that the session has seen. Pass it to another service, in any
// region, for [Session.Follow].
func (s *Session) CausalContext(ctx context.Context) (string, error) {
	contexts, err := s.snapshot(ctx, 1)
	if err != nil || len(contexts) == 0 {
		return "", orNil(err)
	}
	return contexts[0], nil
}

// Follow waits until this region has all that another session had seen. This session's appends and reads then follow that.
func (s *Session) Follow(ctx context.Context, causalContext string) error {
	if causalContext == "" {
		return nil
	}
	_, err := s.join(ctx, []string{causalContext})
	return orNil(err)
}

// snapshot gives no more than this many contexts, which cover all that the session has seen.
func (s *Session) snapshot(ctx context.Context, most int) ([]string, *Error) {
	s.mu.Lock()
	contexts := slices.Clone(s.contexts)
	s.mu.Unlock()
	for len(contexts) > most {
		count := min(len(contexts), maxContexts)
		joined, err := s.join(ctx, contexts[:count])
		if err != nil {
			return nil, err
		}
		contexts = append(contexts[count:], joined)
	}
	return contexts, nil
}

func (s *Session) join(ctx context.Context, contexts []string) (string, *Error) {
	var answer struct{ Context string }
	err := s.client.call(ctx, request{method: "GET", path: "/v1/contexts/join", query: url.Values{"context": contexts}}, &answer)
	s.replace(contexts, answer.Context)
	return answer.Context, err
}

// replace takes in an answer's context, which covers those that were sent. It returns those that the next such answer will cover.
func (s *Session) replace(sent []string, answered string) []string {
	if answered == "" {
		return sent
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isCovered := func(held string) bool { return held == answered || slices.Contains(sent, held) }
	s.contexts = append(slices.DeleteFunc(s.contexts, isCovered), answered)
	return []string{answered}
}
