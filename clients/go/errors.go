package sennit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
)

// Use these with [errors.Is]. The error of an append is always either ErrRefused or ErrOutcomeUnknown.
var (
	// ErrRefused means that the entry is not in the log, and never will be.
	ErrRefused = errors.New("the entry was not appended")
	// ErrOutcomeUnknown means that the entry may be in the log, or may yet be. Read to find out.
	ErrOutcomeUnknown = errors.New("the entry may have been appended")
	// ErrConflict means that a guard failed. Read on, and decide again.
	ErrConflict = errors.New("a guard failed")
	// ErrTrimmed means that a read needs entries that have been deleted.
	ErrTrimmed = errors.New("the entries have been deleted")
)

// An Error is any failure of the client's.
type Error struct {
	// Code is the node's name for the cause, such as "too_large", or else "unreachable" or "cancelled".
	Code    string
	Message string
	// Conflict is the stamp of the entry on which a guard failed.
	Conflict Stamp
	// Retryable says that the cause may pass. To append again is safe only after ErrRefused.
	Retryable bool

	outcome error
	cause   error
	// Of one attempt: it certainly did not append the entry.
	appendedNone bool
	// The rest of a node's answer to a batch.
	batch *problem
}

func (e *Error) Error() string {
	if e.outcome == nil {
		return fmt.Sprintf("sennit: %s: %s", e.Code, e.Message)
	}
	return fmt.Sprintf("sennit: %v: %s: %s", e.outcome, e.Code, e.Message)
}

// Unwrap gives the error of the network or the context, if that was the cause.
func (e *Error) Unwrap() error { return e.cause }

// Is matches this package's Err values.
func (e *Error) Is(target error) bool {
	switch target {
	case ErrConflict:
		return e.Code == "conflict" || e.Code == "stale_guard"
	case ErrTrimmed:
		return e.Code == "trimmed"
	}
	return target == e.outcome
}

// ofAppend gives the error for an append whose attempts are over.
func (e *Error) ofAppend(isInDoubt bool) *Error {
	final := *e
	final.outcome, final.batch = ErrRefused, nil
	if isInDoubt {
		final.outcome = ErrOutcomeUnknown
	}
	return &final
}

// A problem is an error as a node spells it.
type problem struct {
	Error, Message, Attempt, Context string
	Conflict                         Stamp
	Retryable                        bool
	Entry                            *int
	Stamps                           []Stamp
	Errors                           []problem
}

func (p *problem) asError() *Error {
	return &Error{Code: p.Error, Message: p.Message, Conflict: p.Conflict, Retryable: p.Retryable,
		appendedNone: p.Attempt == "refused", batch: p}
}

func parseProblem(status int, text []byte) *Error {
	var p problem
	if json.Unmarshal(text, &p) == nil && p.Error != "" {
		return p.asError()
	}
	return &Error{
		Code:      "unreachable",
		Message:   fmt.Sprintf("the answer is not a node's: status %d, %.200q", status, text),
		Retryable: status >= http.StatusInternalServerError || status == http.StatusTooManyRequests,
	}
}

func mistake(message string) *Error { return &Error{Code: "bad_request", Message: message} }

func cancelled(ctx context.Context) *Error {
	return &Error{Code: "cancelled", Message: ctx.Err().Error(), cause: ctx.Err()}
}

// orNil keeps a nil *Error from becoming an error that is not nil.
func orNil(err *Error) error {
	if err == nil {
		return nil
	}
	return err
}
