package outbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

// Each write is one file: a SHA-256 of the rest, a line of JSON, and the body.
// Its name is its ID and its state.
const (
	unfinished = "new"
	waiting    = "waiting"
	damaged    = "damaged" // an empty file beside that of a write which could not be read
	// These have left the outbox, and have no body.
	discarded = "discarded"
	emptied   = "emptied" // a deletion that found only queued writes
)

// refusals gives the result that has ended a write's tries, by its state.
var refusals = map[string]writing.Result{
	"not-found":          {Outcome: writing.NotFound},
	"condition-failed":   {Outcome: writing.ConditionFailed},
	"key-reused":         {Outcome: writing.KeyReused},
	writing.Superseded:   {Outcome: writing.Unconfirmed, Reason: writing.Superseded},
	writing.OrderUnknown: {Outcome: writing.Unconfirmed, Reason: writing.OrderUnknown, Cause: writing.NoProof},
}

// refusalOf returns the state of a write that can never be saved, or else nothing.
func refusalOf(result writing.Result) string {
	for state, r := range refusals {
		if r.Outcome == result.Outcome && (r.Reason == "" || r.Reason == result.Reason) {
			return state
		}
	}
	return ""
}

var errDamaged = errors.New("the queued write's file is damaged")

type fileHead struct {
	Name     string       `json:"name"`
	Type     string       `json:"type"`
	Place    item.Place   `json:"place"`
	Delete   bool         `json:"delete"`
	Key      string       `json:"idempotency_key"`
	IfMatch  item.Version `json:"if_match"`
	IfAbsent bool         `json:"if_absent"`
	QueuedMs int64        `json:"queued_unix_ms"`

	QueuedAt  *time.Duration `json:"queued_device_ns"`
	OrMatch   []item.Version `json:"or_match"`
	IfPresent bool           `json:"if_present"`
	Cancels   bool           `json:"cancels"`

	Guessed    *store.Guess `json:"guessed_ms"`
	KeepPlace  bool         `json:"keep_place"`
	UndoesSent bool         `json:"undoes_sent"`
	Resent     bool         `json:"resent"`

	After       string        `json:"after"`
	Stamp       history.Stamp `json:"stamp"`
	Identity    uint64        `json:"identity"`
	LostTime    bool          `json:"lost_time"`
	Forgettable bool          `json:"forgettable"`
	About       string        `json:"about"`

	GivenPlace item.Place `json:"given_place,omitzero"`
	NoExtent   bool       `json:"no_extent,omitempty"`
}

func fileName(id uint64, state string) string { return fmt.Sprintf("%016d.%s", id, state) }

func parseFileName(name string) (id uint64, state string, ok bool) {
	number, state, _ := strings.Cut(name, ".")
	id, err := strconv.ParseUint(number, 10, 53)
	return id, state, err == nil && name == fileName(id, state)
}

func encode(write writing.Request, h handover) []byte {
	head, _ := json.Marshal(fileHead{ // plain fields always encode
		write.Name, write.Type, write.Place, write.Delete, write.IdempotencyKey, write.IfMatch, write.IfAbsent, h.handedOver.wall.UnixMilli(),
		h.handedOver.time, write.OrMatch, write.IfPresent, h.cancels,
		h.handedOver.guessed, write.KeepPlace, h.UndoesSent, h.resent,
		write.After, h.stamp, h.identity, h.lostTime, h.forgettable, h.about,
		write.GivenPlace, write.NoExtent,
	})
	content := append(append(head, '\n'), write.Body...)
	sum := sha256.Sum256(content)
	return append(sum[:], content...)
}

func decode(file []byte) (write writing.Request, h handover, err error) {
	if len(file) < sha256.Size || sha256.Sum256(file[sha256.Size:]) != [sha256.Size]byte(file) {
		return write, h, errDamaged
	}
	line, body, _ := bytes.Cut(file[sha256.Size:], []byte("\n"))
	var head fileHead
	if json.Unmarshal(line, &head) != nil {
		return write, h, errDamaged
	}
	return writing.Request{
			Name: head.Name, Body: body, Type: head.Type, Place: head.Place, KeepPlace: head.KeepPlace, Delete: head.Delete,
			IdempotencyKey: head.Key, IfMatch: head.IfMatch, IfAbsent: head.IfAbsent, OrMatch: head.OrMatch, IfPresent: head.IfPresent, After: head.After,
			GivenPlace: head.GivenPlace, NoExtent: head.NoExtent,
		}, handover{
			moment{time.UnixMilli(head.QueuedMs), head.QueuedAt, head.Guessed}, head.LostTime, head.Stamp, head.Identity,
			head.Cancels, head.UndoesSent, head.Resent, head.Forgettable, head.About,
		}, nil
}

// inheritedStamp puts the writes that an earlier release queued in their order, before all others.
// That release did not note whether they were first tries, which only the keys of Cairn's own making show.
func inheritedStamp(id uint64, key string) history.Stamp {
	stamp := history.Stamp{Span: history.Span{Run: history.InheritedRun, From: time.Duration(id), To: time.Duration(id)}, Sending: history.Undated}
	if schema.NodeKeys.Made(key) || schema.ClientKeys.Made(key) {
		stamp.Sending = history.First
	}
	return stamp
}

// load reads the folder. A damaged file is listed as such, and never erased.
func (o *Outbox) load() error {
	files, err := o.folder.List()
	if err != nil {
		return err
	}
	names := map[string]bool{}
	for _, file := range files {
		names[file.Name] = true
	}
	for _, file := range files {
		id, state, ok := parseFileName(file.Name)
		if !ok {
			continue
		}
		o.lastID = max(o.lastID, id)
		if state == unfinished {
			_ = o.folder.Remove(file.Name) // nobody was told that it was queued, and if it stays it does no harm
			continue
		}
		if state == damaged {
			continue
		}
		q := &queued{Entry: Entry{ID: id, Result: refusals[state]}, state: state}
		write, h, err := o.readFile(q)
		if q.Damaged = names[fileName(id, damaged)] || isDamage(err); err != nil && !q.Damaged {
			return err
		}
		if h.stamp.Run == 0 {
			h.stamp, h.identity = inheritedStamp(id, write.IdempotencyKey), identityOf(write)
		}
		if q.describe(write, h); state == discarded || state == emptied {
			o.gone = append(o.gone, q)
		} else {
			o.queue = append(o.queue, q)
		}
	}
	// A crash may have come between a write's note and its removal.
	o.queue = slices.DeleteFunc(o.queue, func(q *queued) bool {
		noted := slices.ContainsFunc(o.gone, func(gone *queued) bool { return gone.ID == q.ID })
		if noted {
			_ = o.removeFile(q) // the next start tries again
		}
		return noted
	})
	return nil
}

func isDamage(err error) bool { return errors.Is(err, errDamaged) || disk.IsGone(err) }

func (o *Outbox) readFile(q *queued) (write writing.Request, h handover, err error) {
	file, err := o.folder.ReadFile(fileName(q.ID, q.state))
	if err != nil {
		return write, h, err
	}
	return decode(file)
}

// createFile fails with ErrUnsure if the file may yet turn up after a restart.
func (o *Outbox) createFile(q *queued, body []byte) (err error) {
	draft := fileName(q.ID, unfinished)
	defer func() {
		if err != nil {
			_ = o.folder.Remove(draft) // or the next start does
		}
	}()
	write := q.Write
	write.Body = body
	if err := o.folder.WriteFile(draft, encode(write, q.handover)); err != nil {
		return err
	}
	if err := o.folder.Sync(draft); err != nil {
		return err
	}
	if err = o.folder.Rename(draft, fileName(q.ID, q.state)); err == nil {
		err = o.folder.SyncDir()
	}
	if err != nil && o.removeFile(q) != nil {
		return fmt.Errorf("%w: %w", ErrUnsure, err)
	}
	return err
}

// replaceFile writes down what has since been learnt of a write. If it fails, the old file stays.
func (o *Outbox) replaceFile(q *queued) error {
	write, _, err := o.readFile(q)
	if err != nil {
		return err
	}
	h := q.handover
	h.handedOver = q.came
	return errors.Join(disk.Replace(o.folder, fileName(q.ID, unfinished), fileName(q.ID, q.state), encode(write, h)), o.folder.SyncDir())
}

// removeFile is durable, so that no crash can replay a write after a later one.
func (o *Outbox) removeFile(q *queued) error {
	if err := o.folder.Remove(fileName(q.ID, q.state)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if q.Damaged {
		_ = o.folder.Remove(fileName(q.ID, damaged)) // by itself it does no harm
	}
	return o.folder.SyncDir()
}

func (o *Outbox) renameFile(q *queued, state string) error {
	if err := o.folder.Rename(fileName(q.ID, q.state), fileName(q.ID, state)); err != nil {
		return err
	}
	q.state = state
	return o.folder.SyncDir()
}
