package sennit

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"
)

// A node sends an empty page every 4 s, so one that is silent for longer than this is gone.
const longestSilence = 15 * time.Second

var errSilent = errors.New("the node did not answer in time")

type request struct {
	method, path   string
	query          url.Values
	idempotencyKey string
	contentType    string
	accept         string
	body           []byte
}

// exchange makes one attempt, and decodes its answer.
func (c *Client) exchange(ctx context.Context, a attempt, r request, answer any) *Error {
	body, failure := c.open(ctx, a, r)
	if failure != nil {
		return failure
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	if err == nil {
		err = json.Unmarshal(text, answer)
	}
	if err != nil {
		return unreachable(ctx, a.node, err)
	}
	return nil
}

// open makes one attempt, and gives the body of its answer if that is a success.
func (c *Client) open(ctx context.Context, a attempt, r request) (io.ReadCloser, *Error) {
	watched, cancel := context.WithCancelCause(ctx)
	req, err := http.NewRequestWithContext(watched, r.method, a.node+r.path+"?"+r.query.Encode(), bytes.NewReader(r.body))
	if err != nil {
		cancel(nil)
		return nil, mistake(err.Error())
	}
	// Otherwise net/http may repeat the request unseen, and the repeat's refusal would pass for that of every attempt.
	req.GetBody = nil
	for name, value := range map[string]string{"Idempotency-Key": r.idempotencyKey, "Content-Type": r.contentType, "Accept": r.accept} {
		if value != "" {
			req.Header.Set(name, value)
		}
	}
	if c.config.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	timer := time.AfterFunc(a.patience, func() { cancel(errSilent) })
	response, err := c.http.RoundTrip(req)
	timer.Stop()
	if err != nil {
		cancel(nil)
		return nil, unreachable(ctx, a.node, err)
	}
	body := &watchedBody{response.Body, timer, cancel}
	if response.StatusCode == http.StatusOK {
		return body, nil
	}
	defer body.Close()
	text, _ := io.ReadAll(io.LimitReader(body, maxBodyBytes))
	return nil, parseProblem(response.StatusCode, text)
}

// A watchedBody fails if a read waits for too long. Time between reads does not count.
type watchedBody struct {
	body   io.ReadCloser
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func (w *watchedBody) Read(p []byte) (int, error) {
	w.timer.Reset(longestSilence)
	defer w.timer.Stop()
	return w.body.Read(p)
}

func (w *watchedBody) Close() error {
	defer w.cancel(nil)
	return w.body.Close()
}

// unreachable describes an attempt that got no whole answer.
func unreachable(ctx context.Context, node string, cause error) *Error {
	if ctx.Err() != nil {
		return cancelled(ctx)
	}
	var network *net.OpError
	var certificate *tls.CertificateVerificationError
	isUntrusted := errors.As(cause, &certificate)
	return &Error{
		Code:         "unreachable",
		Message:      node + ": " + cause.Error(),
		Retryable:    !isUntrusted,
		cause:        cause,
		appendedNone: isUntrusted || errors.As(cause, &network) && network.Op == "dial",
	}
}
