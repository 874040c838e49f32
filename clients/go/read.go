package sennit

import (
	"cmp"
	"context"
	"io"
	"iter"
	"net/url"
	"strconv"
	"strings"
)

// A Query says what to read.
type Query struct {
	// Topics are merged, so that each cause comes before its effect.
	Topics []string
	// Keys keep only the entries that named one of them, atomic ones included.
	Keys []string
	// Start is "oldest", "end", a stamp, or a time such as "1h ago". The default is the beginning, which fails with
	// ErrTrimmed if any entry has been deleted.
	Start string
	// Last starts with so many entries before the end.
	Last int
	// After goes on from a page's bookmark. It overrides Start and Last.
	After Bookmark
	// PageEntries limits a page. At 1, each entry has a bookmark of its own.
	PageEntries int
}

// Read gives pages up to the present end. If a node fails, it goes on at another, and skips and repeats nothing.
// An error ends it.
func (s *Session) Read(ctx context.Context, query Query) iter.Seq2[Page, error] {
	return s.pages(ctx, query, false)
}

// Tail is like Read, but goes on for ever. It waits out any outage, until the context ends.
func (s *Session) Tail(ctx context.Context, query Query) iter.Seq2[Page, error] {
	return s.pages(ctx, query, true)
}

// Latest gives the newest entry that named the key, or nil. The bookmark suits [Record.UnlessChanged].
func (s *Session) Latest(ctx context.Context, topic, key string) (*Entry, Bookmark, error) {
	var latest *Entry
	var bookmark Bookmark
	for page, err := range s.Read(ctx, Query{Topics: []string{topic}, Keys: []string{key}, Last: 1}) {
		if err != nil {
			return nil, "", err
		}
		if count := len(page.Entries); count > 0 {
			latest = &page.Entries[count-1]
		}
		bookmark = page.Bookmark
	}
	return latest, bookmark, nil
}

func (s *Session) pages(ctx context.Context, query Query, isEndless bool) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		r := reader{session: s, query: query, isEndless: isEndless}
		defer r.close()
		for {
			var page Page
			err := s.client.retry(ctx, func(a attempt) (err *Error) {
				if page, err = r.next(ctx, a); err != nil {
					r.close()
				}
				return err
			})
			hasNoPlace := err == nil && page.Bookmark == "" && !page.AtEnd && len(page.Entries) == 0
			if hasNoPlace || err != nil && isEndless && err.Retryable {
				continue
			}
			if !yield(page, orNil(err)) || err != nil || page.AtEnd && !isEndless {
				return
			}
		}
	}
}

// A reader is a place, and perhaps an open stream that goes on from it.
type reader struct {
	session   *Session
	query     Query
	isEndless bool
	stream    *stream
}

type stream struct {
	*decoder
	io.Closer
	node string
	// The contexts that its next page will cover.
	covered []string
}

func (r *reader) next(ctx context.Context, a attempt) (Page, *Error) {
	if r.stream == nil {
		contexts, err := r.session.snapshot(ctx, maxContexts)
		if err != nil {
			return Page{}, err
		}
		body, err := r.session.client.open(ctx, a, r.request(contexts))
		if err != nil {
			return Page{}, err
		}
		r.stream = &stream{newDecoder(body), body, a.node, contexts}
	}
	page, err := r.stream.page()
	if err != nil {
		return Page{}, unreachable(ctx, r.stream.node, err)
	}
	if page.problem != nil {
		return Page{}, page.problem
	}
	r.stream.covered = r.session.replace(r.stream.covered, page.context)
	// A mere sign of life may have no bookmark.
	r.query.After = cmp.Or(page.Bookmark, r.query.After)
	page.Bookmark = r.query.After
	if page.AtEnd && !r.isEndless {
		// A connection is reused only if its body was read to the end.
		_, _ = r.stream.in.Peek(1)
	}
	return page.Page, nil
}

func (r *reader) request(contexts []string) request {
	q := r.query
	values := url.Values{"topic": {strings.Join(q.Topics, ",")}, "key": q.Keys, "context": contexts}
	for name, isSet := range map[string]bool{"only": len(q.Keys) > 0, "caught_up": r.isEndless} {
		if isSet {
			values.Set(name, "true")
		}
	}
	for name, number := range map[string]int{"last": q.Last, "limit": q.PageEntries} {
		if number != 0 {
			values.Set(name, strconv.Itoa(number))
		}
	}
	setIfGiven(values, "start", q.Start)
	setIfGiven(values, "bookmark", string(q.After))
	path := "/v1/read"
	if r.isEndless {
		path = "/v1/follow"
	}
	return request{method: "GET", path: path, query: values, accept: fieldsType}
}

func (r *reader) close() {
	if r.stream != nil {
		_ = r.stream.Close()
		r.stream = nil
	}
}

func setIfGiven(values url.Values, name, value string) {
	if value != "" {
		values.Set(name, value)
	}
}
