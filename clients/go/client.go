// Package sennit is a client of Sennit, a shared log, over its HTTP interface.
//
// Connect to a region, and append and read through a [Session]. The nodes place, order and merge entries. This package
// batches appends, retries them exactly once, resumes reads, and fails over among the region's nodes.
package sennit

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	defaultTimeout = 30 * time.Second
	// A node that leaves a request unanswered for so long is passed over. The next gets twice as long.
	firstPatience = 2 * time.Second
	firstPause    = 5 * time.Millisecond
	longestPause  = 500 * time.Millisecond
	// A region remembers a key for ten minutes from the date of its base.
	keyBaseLifetime = 30 * time.Second
)

// Config says how to reach one region.
type Config struct {
	// Nodes has the URL of at least one node, such as "https://east-1.example.com:8400".
	Nodes []string
	// Token is needed by a secure cluster.
	Token string
	// TLS should trust the cluster's authority. If it is nil, the system's authorities are used.
	TLS *tls.Config
	// Timeout is how long a call goes on retrying. The default is 30 s.
	Timeout time.Duration
	// OnlyGivenNodes keeps the client from asking for the region's other nodes. Set it behind a load balancer.
	OnlyGivenNodes bool
}

// A Client holds the connections to one region. It is safe for concurrent use.
type Client struct {
	config  Config
	http    *http.Transport
	senders sync.WaitGroup

	mu        sync.Mutex
	nodes     []string
	current   string
	keyBase   string
	keyDate   time.Time
	keyNumber uint64
	closed    bool
}

// Connect checks the token, and learns the region's nodes.
func Connect(ctx context.Context, config Config) (*Client, error) {
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	c := &Client{config: config, http: &http.Transport{
		TLSClientConfig:     config.TLS,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}}
	for _, node := range config.Nodes {
		if u, err := url.Parse(node); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return nil, mistake(fmt.Sprintf("%q is not an http or https URL", node))
		}
		c.nodes = append(c.nodes, strings.TrimRight(node, "/"))
	}
	if len(c.nodes) == 0 {
		return nil, mistake("give the URL of at least one node")
	}
	c.current = c.nodes[0]
	if err := c.discover(ctx); err != nil {
		return nil, err
	}
	// Otherwise every client would use the first node that it was given.
	c.current = c.nodes[rand.IntN(len(c.nodes))]
	return c, nil
}

// Close waits for the outcome of every append that has been submitted. Later ones are refused.
func (c *Client) Close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.senders.Wait()
	c.http.CloseIdleConnections()
}

// CreateTopic makes a topic in every region. It is safe to repeat.
func (c *Client) CreateTopic(ctx context.Context, name string, shards int) error {
	query := url.Values{"shards": {strconv.Itoa(shards)}}
	return orNil(c.call(ctx, request{method: "PUT", path: "/v1/topics/" + url.PathEscape(name), query: query}, &struct{}{}))
}

func (c *Client) discover(ctx context.Context) *Error {
	var answer struct{ Nodes []struct{ URL string } }
	err := c.call(ctx, request{method: "GET", path: "/v1/nodes"}, &answer)
	if err != nil || c.config.OnlyGivenNodes || len(answer.Nodes) == 0 {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes = nil
	for _, node := range answer.Nodes {
		c.nodes = append(c.nodes, node.URL)
	}
	slices.Sort(c.nodes)
	return nil
}

// newKey gives an idempotency key. Whenever it needs a new base, it also refreshes the list of nodes.
func (c *Client) newKey(ctx context.Context) (string, *Error) {
	c.mu.Lock()
	// The monotonic clock stands still while a machine is suspended, and the region's does not.
	base, age := c.keyBase, time.Now().Round(0).Sub(c.keyDate).Abs()
	c.keyNumber++
	number := c.keyNumber
	c.mu.Unlock()
	if age > keyBaseLifetime {
		if err := c.discover(ctx); err != nil {
			return "", err
		}
		var answer struct{ Key string }
		if err := c.call(ctx, request{method: "POST", path: "/v1/keys"}, &answer); err != nil {
			return "", err
		}
		base = answer.Key
		c.mu.Lock()
		c.keyBase, c.keyDate = base, time.Now().Round(0)
		c.mu.Unlock()
	}
	return fmt.Sprintf("%s+%d", base, number), nil
}

// call makes a request that is safe to repeat, and decodes its answer.
func (c *Client) call(ctx context.Context, r request, answer any) *Error {
	return c.retry(ctx, func(a attempt) *Error { return c.exchange(ctx, a, r, answer) })
}

// An attempt is one try at one node.
type attempt struct {
	node     string
	patience time.Duration
}

// retry goes round the nodes until try succeeds, fails for good, or has failed for the client's timeout.
func (c *Client) retry(ctx context.Context, try func(attempt) *Error) *Error {
	deadline := time.Now().Add(c.config.Timeout)
	patience, pause := firstPatience, firstPause
	var last *Error
	for {
		c.mu.Lock()
		node := c.current
		c.mu.Unlock()
		err := try(attempt{node, min(patience, time.Until(deadline))})
		if err == nil || !err.Retryable {
			return err
		}
		c.passOver(node)
		// A quota only slows a client.
		if err.Code == "throttled" {
			deadline, pause = time.Now().Add(c.config.Timeout), longestPause
		}
		isSilent := errors.Is(err, errSilent)
		if isSilent {
			patience *= 2
		}
		// What a node has said explains more than a later silence.
		if last == nil || !isSilent {
			last = err
		}
		if time.Until(deadline) <= 2*pause {
			return last
		}
		select {
		case <-ctx.Done():
			return cancelled(ctx)
		case <-time.After(pause/2 + rand.N(pause)):
			pause = min(2*pause, longestPause)
		}
	}
}

func (c *Client) passOver(node string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == node {
		c.current = c.nodes[(slices.Index(c.nodes, node)+1)%len(c.nodes)]
	}
}

// startSender runs send in the background, unless the client is closed.
func (c *Client) startSender(send func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.senders.Add(1)
		go func() {
			defer c.senders.Done()
			send()
		}()
	}
	return !c.closed
}
