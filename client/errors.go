package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// Kind is a class of failure. Test for one with errors.Is.
type Kind string

func (k Kind) Error() string { return string(k) }

// The failures that a program usually acts on. Error.Kind may be others of the API.
const (
	ErrUnreachable     Kind = schema.Unreachable     // no version at or above the floor is in reach
	ErrDeleted         Kind = schema.Deleted         // the item's version is a deletion
	ErrNotSaved        Kind = schema.NotSaved        // the write will never be visible
	ErrUnconfirmed     Kind = schema.Unconfirmed     // the write may or may not be saved
	ErrConditionFailed Kind = schema.ConditionFailed // IfVersion, IfAbsent or After did not hold
	ErrNotFound        Kind = schema.NotFound        // there is nothing of that name to remove
	ErrNoAnswer        Kind = "no answer"            // the device itself could not be asked
)

// Error is a refusal by the device.
type Error struct {
	Kind           Kind          `json:"error"`
	Reason         string        `json:"reason"`                    // such as "alone", or "no-time" if only the wait was too short
	Detail         string        `json:"detail"`                    // a sentence for a person
	IdempotencyKey string        `json:"idempotency_key,omitempty"` // repeats an unconfirmed write
	Status         int           `json:"-"`                         // of HTTP
	RetryAfter     time.Duration `json:"-"`
}

func (e *Error) Error() string {
	if e.Reason == "" {
		return fmt.Sprintf("%s: %s", e.Kind, e.Detail)
	}
	return fmt.Sprintf("%s (%s): %s", e.Kind, e.Reason, e.Detail)
}

// IsFinal reports whether no repeat can settle an unconfirmed write, since the item has changed or may have. Read it, and write anew if need be.
func (e *Error) IsFinal() bool {
	return e.Reason == "superseded" || e.Reason == schema.ReasonOrderUnknown || e.Reason == schema.ConditionFailed
}

func (e *Error) Unwrap() error { return e.Kind }

// failure returns nil for a successful answer.
func (a answer) failure() error {
	if a.status < http.StatusBadRequest {
		return nil
	}
	seconds, _ := strconv.Atoi(a.header.Get("Retry-After")) // 0 without one
	failure := &Error{Status: a.status, RetryAfter: time.Duration(seconds) * time.Second}
	if json.Unmarshal(a.body, failure) != nil {
		failure.Kind, failure.Detail = schema.Internal, fmt.Sprintf("The device answered %d without saying why.", a.status)
	}
	return failure
}

func (c *Client) noAnswer(cause error) error {
	if withURL, ok := errors.AsType[*url.Error](cause); ok {
		cause = withURL.Err
	}
	return fmt.Errorf("%w from the device at %s: %w", ErrNoAnswer, c.config.URL, cause)
}
