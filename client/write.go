package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
)

// DefaultSettle is how long an unconfirmed write is repeated after its first try, unless WriteOptions say otherwise.
const DefaultSettle = 20 * time.Second

// SameAs names the version that another only repeats.
type SameAs = schema.SameAs

// WriteOptions adjust Put and Delete.
type WriteOptions struct {
	Type           string                      // the body's content type
	Urgent         bool                        // sends it to every device ahead of other items; for bodies of up to 10,240 bytes
	Preview        []byte                      // a JPEG of up to 8,000 bytes that goes ahead of a body of over 262,144
	DatabaseClosed bool                        // the body is no SQLite database with edits in a file beside it. One in WAL mode, or of another size than its header gives, is refused without this
	IfVersion      uint64                      // writes only over this version; 0 sets no condition, so use IfAbsent for an item that was not found
	IfAbsent       bool                        // writes only if the item does not exist
	After          string                      // writes only over the write that has this IdempotencyKey, such as one in the outbox
	Seen           *Seen                       // writes only over what is no later than this, and erases only what this names
	OverNothing    bool                        // its writer knows of no version, so it erases none but what Seen names: both are kept, as a conflict
	Queue          bool                        // if it cannot be saved now, it waits in the device's outbox
	Wait           time.Duration               // for a second device, on each try; if 0, 5 s, and twice its airtime for a large body
	Settle         time.Duration               // how long an unconfirmed write is repeated once its body has stopped moving; DefaultSettle if 0, not at all if NoWait
	IdempotencyKey string                      // of an unconfirmed write, to go on settling it; a new one if empty
	FirstTry       bool                        // IdempotencyKey is the caller's own, and has never been sent
	Sending        func(idempotencyKey string) // if set, it is called before the first try, so that the key can outlive a crash. It may add to Seen

	// What these leave open comes from the body if that is a photo or a map layer, or else from the earlier version.
	Place    *Place  // that the item is about
	Extent   *Extent // the ground that it covers
	NoPlace  bool    // it has neither
	NoExtent bool    // it is only a point

	// These are for a write that only repeats an earlier version.
	SameAs         *SameAs       // that version, whose follow-ups it keeps
	Age            time.Duration // which it keeps too; not with Queue
	AgeAtLeast     bool          // Age is only a lower bound
	Restores       uint64        // with Age, the very version that it brings back. Any later one stays on top
	RestoresCommit []byte        // that version's signed header, from an export's index, so that it is not taken for displaced
}

// Written is the outcome of a write that did not fail.
type Written struct {
	Owner   string       `json:"owner"`
	Name    string       `json:"name"`
	Version uint64       `json:"version,omitempty"` // set if it is saved on two devices
	Queued  *QueuedWrite `json:"queued,omitempty"`  // set if it waits in the outbox
	// Conflict says that the item had changed unseen, and that version is kept beside this one.
	Conflict bool `json:"conflict,omitempty"`
	// Dropped says that a queued deletion was made, by After, over a queued creation and its edits, which will never be published.
	Dropped bool `json:"dropped,omitempty"`
	// OtherLabels lists, with commas, which of urgency, type, place and extent a repeat gave otherwise than its first try. They are not taken.
	OtherLabels string `json:"other_labels,omitempty"`
}

// Put saves a version of one of the device's own items. Without a condition it replaces what the item has as the
// call begins. If another write comes between, both are kept, and readers are told of a conflict.
//
// ErrUnconfirmed means that the write may or may not be saved, and that repeating
// it did not tell; the Error has the key to go on with. If Written has a Version,
// the write is saved and only its floor was not kept. After any other error this call has changed nothing.
func (c *Client) Put(ctx context.Context, name string, body []byte, options WriteOptions) (Written, error) {
	return c.write(ctx, http.MethodPut, name, body, options)
}

// Delete saves a deletion, as Put saves a body.
func (c *Client) Delete(ctx context.Context, name string, options WriteOptions) (Written, error) {
	return c.write(ctx, http.MethodDelete, name, nil, options)
}

func (c *Client) write(ctx context.Context, method, name string, body []byte, options WriteOptions) (Written, error) {
	device, err := c.device(ctx)
	if err != nil {
		return Written{}, err
	}
	// As on the device, only a plain Put takes its name as it is spelled.
	anySpelling := method == http.MethodDelete || options.IfVersion != 0 || options.IfAbsent || options.After != ""
	began := time.Now()
	sent := c.sendingOf(ctx, ItemID{device.incident, device.name, name}, anySpelling, options)
	if options.IdempotencyKey = sent.key; options.Sending != nil {
		options.Sending(sent.key)
	}
	// Naming the owner keeps a repeat from being saved by another device that has taken over the URL.
	written := Written{Owner: device.name, Name: name}
	r := options.request(method, schema.ItemPath(device.name, name))
	a, err := c.settle(ctx, r, body, options, sent, began)
	switch written.OtherLabels = a.header.Get(schema.HeaderOtherLabels); {
	case err != nil:
		c.known.Store(nil)
		return written, err
	case a.status == http.StatusNoContent:
		written.Dropped = true
		return written, nil
	case a.status == http.StatusAccepted:
		return written, a.decode(&written.Queued)
	}
	if err := a.decode(&written); err != nil {
		return written, err
	}
	_, err = c.raiseFloor(ItemID{a.header.Get(schema.HeaderIncident), written.Owner, written.Name}, written.Version)
	return written, err
}

func (o WriteOptions) request(method, path string) request {
	r := request{method: method, path: path, header: http.Header{}, query: url.Values{"wait": {effectiveWait(o.Wait).String()}}}
	// Under its usual spelling, net/http would send the write again after a lost answer, and not date it as a repeat.
	r.header[strings.ToLower(schema.HeaderIdempotency)] = []string{o.IdempotencyKey}
	if o.Urgent {
		r.header.Set(schema.HeaderUrgent, "true")
	}
	if o.DatabaseClosed {
		r.header.Set(schema.HeaderDatabaseClosed, "true")
	}
	if o.Type != "" {
		r.header.Set("Content-Type", o.Type)
	}
	if len(o.Preview) > 0 {
		r.header.Set(schema.HeaderPreview, base64.StdEncoding.EncodeToString(o.Preview))
	}
	if o.Place != nil {
		r.header.Set(schema.HeaderPlace, o.Place.String())
	} else if o.NoPlace {
		r.header.Set(schema.HeaderPlace, schema.None)
	}
	if o.Extent != nil {
		r.header.Set(schema.HeaderExtent, o.Extent.String())
	} else if o.NoExtent {
		r.header.Set(schema.HeaderExtent, schema.None)
	}
	if o.SameAs != nil {
		r.header.Set(schema.HeaderSameAs, o.SameAs.String())
	}
	if o.Age > 0 || o.AgeAtLeast {
		r.header.Set(schema.HeaderAge, strconv.FormatInt(o.Age.Milliseconds(), 10))
		r.header.Set(schema.HeaderAgeAtLeast, strconv.FormatBool(o.AgeAtLeast))
	}
	if o.RestoresCommit != nil {
		r.header.Set(schema.HeaderRestores, base64.StdEncoding.EncodeToString(o.RestoresCommit))
	}
	if o.IfVersion != 0 {
		r.header.Set("If-Match", entityTag(o.IfVersion))
	}
	if o.IfAbsent {
		r.header.Set("If-None-Match", "*")
	}
	if o.After != "" {
		r.header.Set(schema.HeaderAfter, o.After)
	}
	if o.Seen != nil {
		r.query["seen"], r.query["wrote"] = []string{"0"}, o.Seen.Keys // so it is never empty
		for n, version := range o.Seen.Versions {
			r.query["seen"] = append(r.query["seen"][:n], strconv.FormatUint(version, 10))
		}
		if o.Seen.OnlyNow {
			r.query.Set("now", "ok")
		}
	}
	if o.Queue {
		r.query.Set("queue", "ok")
	}
	return r
}

// settle sends a write until its outcome is known. Once a try has left it in doubt, only
// success ends the doubt: a device that has lost its disk cannot vouch for "not saved".
func (c *Client) settle(ctx context.Context, r request, body []byte, options WriteOptions, sent sending, began time.Time) (answer, error) {
	var giveUp time.Time
	wait := effectiveWait(options.Wait)
	if len(body) > schema.LargeAbove && options.Wait == 0 {
		wait = schema.MaxWait
		r.query.Del("wait") // the device knows its radio's rate
	}
	var connected atomic.Pointer[net.Conn]
	for inDoubt := sent.repeats; ; inDoubt = true {
		date := func(header http.Header) {
			elapsed := max(time.Since(began), time.Since(began.Round(0))) // only the wall clock counts a suspension
			sent.describe(header, elapsed, !inDoubt)
		}
		date(r.header) // for a transport that copies the request, or does not report its connection
		r.body, r.connected = bytes.NewReader(body), func(conn net.Conn, header http.Header) {
			connected.Store(&conn)
			limitLag(conn, lagLimit(len(body)))
			date(header)
		}
		a, err := c.exchange(ctx, r, wait)
		if conn := connected.Load(); err == nil && conn != nil { // other requests use it next
			limitLag(*conn, 0)
		}
		if err == nil {
			if err = a.failure(); err == nil {
				return a, nil
			}
		}
		refusal, answered := errors.AsType[*Error](err)
		unknown := errors.Is(err, ErrUnconfirmed) || a.status == http.StatusInternalServerError || !answered && connected.Load() != nil
		if !inDoubt && !unknown || sent.repeats && answered && refusal.Kind == schema.KeyReused {
			return a, err
		}
		doubt := &Error{Kind: ErrUnconfirmed, IdempotencyKey: options.IdempotencyKey, Status: a.status, Detail: "This write may or may not be saved."}
		if errors.Is(err, ErrUnconfirmed) && refusal.IsFinal() {
			doubt.Reason, doubt.Detail = refusal.Reason, refusal.Detail
			return a, doubt
		}
		if errors.Is(err, ErrConditionFailed) {
			doubt.Reason = schema.ConditionFailed
		}
		if !errors.Is(err, ErrUnconfirmed) {
			doubt.Detail += fmt.Sprintf(" Its last try ended in: %v", err)
		}
		if a.isMoving() || giveUp.IsZero() { // however long the first try has taken
			giveUp = time.Now().Add(cmp.Or(options.Settle, DefaultSettle))
		}
		hopeless := answered && a.status < http.StatusInternalServerError && refusal.Kind != schema.Busy
		if hopeless || time.Now().After(giveUp) || !nap.For(ctx, retryPause) {
			return a, doubt
		}
	}
}

// Outbox lists the writes that are not known to be saved, oldest first.
func (c *Client) Outbox(ctx context.Context) ([]QueuedWrite, error) {
	var outbox schema.Outbox
	err := c.call(ctx, http.MethodGet, "/v1/outbox", nil, &outbox)
	return outbox.Writes, err
}

// QueuedBody returns the body of a write in the outbox.
func (c *Client) QueuedBody(ctx context.Context, id uint64) ([]byte, error) {
	a, err := c.exchange(ctx, request{method: http.MethodGet, path: queuedPath(id)}, 0)
	if err = cmp.Or(err, a.failure()); err != nil {
		return nil, err
	}
	return a.body, nil
}

// Discard is Withdraw for a caller that needs no account of the write.
func (c *Client) Discard(ctx context.Context, id uint64) error {
	_, err := c.Withdraw(ctx, id)
	return err
}

// Withdraw removes a write from the outbox, and returns it. If it MayBeSaved, others may read it even so.
func (c *Client) Withdraw(ctx context.Context, id uint64) (dropped QueuedWrite, err error) {
	a, err := c.exchange(ctx, request{method: http.MethodDelete, path: queuedPath(id), header: http.Header{"Prefer": {schema.PreferBody}}}, 0)
	if err == nil {
		err = a.decode(&dropped)
	}
	return dropped, err
}

func queuedPath(id uint64) string { return fmt.Sprintf("/v1/outbox/%d", id) }
