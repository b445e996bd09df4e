package outbox

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// Each write is one file: a SHA-256 of the rest, a line of JSON, and the body.
// Its name is its ID and its state.
const (
	unfinished = "new"
	waiting    = "waiting"
	damaged    = "damaged" // an empty file beside that of a write which could not be read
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
	Key      string        `json:"idempotency_key"`
	Ticket   *order.Ticket `json:"ticket"`
	SentOver item.Version  `json:"base,omitempty"`
	Keyless  bool          `json:"keyless,omitempty"`

	Name       string      `json:"name"`
	Delete     bool        `json:"delete"`
	LargeBytes int         `json:"large_bytes,omitempty"` // its body is then a list, whose chunks are in the store
	Type       string      `json:"type"`
	Place      item.Place  `json:"place"`
	KeepPlace  bool        `json:"keep_place"`
	GivenPlace item.Place  `json:"given_place,omitzero"`
	NoExtent   bool        `json:"no_extent,omitempty"`
	ByHand     item.ByHand `json:"by_hand,omitzero"`

	IfMatch       item.Version   `json:"if_match"`
	OrMatch       []item.Version `json:"or_match"`
	IfAbsent      bool           `json:"if_absent"`
	IfPresent     bool           `json:"if_present"`
	EvenIfUnknown bool           `json:"even_if_unknown,omitempty"`
	After         string         `json:"after"`
	Seen          *writing.Seen  `json:"seen,omitempty"`
	Subject       string         `json:"subject,omitempty"`

	QueuedMs   int64          `json:"queued_unix_ms"`
	QueuedAt   *time.Duration `json:"queued_device_ns"`
	Guessed    *store.Guess   `json:"guessed_ms"`
	AgeGuessed bool           `json:"age_guessed,omitempty"`
	LostTime   bool           `json:"lost_time"`

	oldHead
}

func headOf(w writing.Request, h handover) fileHead {
	return fileHead{
		Key: w.IdempotencyKey, Ticket: &w.Ticket, SentOver: w.SentOver, Keyless: w.Keyless,
		Name: w.Name, Delete: w.Delete, LargeBytes: w.LargeBytes, Type: w.Type, Place: w.Place, KeepPlace: w.KeepPlace, GivenPlace: w.GivenPlace, NoExtent: w.NoExtent, ByHand: w.ByHand,
		IfMatch: w.IfMatch, OrMatch: w.OrMatch, IfAbsent: w.IfAbsent, IfPresent: w.IfPresent, EvenIfUnknown: w.EvenIfUnknown, After: w.After, Seen: w.Seen, Subject: w.Subject,
		QueuedMs: h.came.wall.UnixMilli(), QueuedAt: h.came.time, Guessed: h.came.guessed, AgeGuessed: h.guessed, LostTime: h.lostTime,
	}
}

func (h fileHead) queued(id uint64, state string, body []byte) *queued {
	write := writing.Request{
		IdempotencyKey: h.Key, SentOver: h.SentOver, Keyless: h.Keyless, Body: body, LargeBytes: h.LargeBytes,
		Name: h.Name, Delete: h.Delete, Type: h.Type, Place: h.Place, KeepPlace: h.KeepPlace, GivenPlace: h.GivenPlace, NoExtent: h.NoExtent, ByHand: h.ByHand,
		IfMatch: h.IfMatch, OrMatch: h.OrMatch, IfAbsent: h.IfAbsent, IfPresent: h.IfPresent, EvenIfUnknown: h.EvenIfUnknown, After: h.After, Seen: h.Seen, Subject: h.Subject,
	}
	came := moment{time.UnixMilli(h.QueuedMs), h.QueuedAt, h.Guessed}
	q := &queued{
		Entry: Entry{ID: id, Write: write, Bytes: write.Bytes(), handover: handover{came, came, h.AgeGuessed || h.Stamp.From == oldUnknown, h.LostTime}},
		state: state, fileBytes: len(body), digest: sha256.Sum256(body), inherited: h.Ticket == nil, old: h.oldHead,
	}
	if h.Ticket != nil {
		q.Write.Ticket = *h.Ticket
	}
	return q
}

func fileName(id uint64, state string) string { return fmt.Sprintf("%016d.%s", id, state) }

func parseFileName(name string) (id uint64, state string, ok bool) {
	number, state, _ := strings.Cut(name, ".")
	id, err := strconv.ParseUint(number, 10, 53)
	return id, state, err == nil && name == fileName(id, state)
}

func encode(q *queued) []byte {
	head := headOf(q.Write, q.handover)
	head.oldHead = q.old
	line, _ := json.Marshal(head) // plain fields always encode
	content := append(append(line, '\n'), q.Write.Body...)
	sum := sha256.Sum256(content)
	return append(sum[:], content...)
}

func decode(file []byte) (head fileHead, body []byte, err error) {
	if len(file) < sha256.Size || sha256.Sum256(file[sha256.Size:]) != [sha256.Size]byte(file) {
		return head, nil, errDamaged
	}
	line, body, _ := bytes.Cut(file[sha256.Size:], []byte("\n"))
	if json.Unmarshal(line, &head) != nil {
		return fileHead{}, nil, errDamaged
	}
	return head, body, nil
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
		q, err := o.readFile(id, state)
		if q.Damaged = names[fileName(id, damaged)] || isDamage(err); err != nil && !q.Damaged {
			return err
		}
		if q.Result = cmp.Or(refusals[state], writing.Result{Outcome: oldEnds[state]}); !q.waits() && q.Write.LargeBytes == 0 {
			q.Write.Body = nil
		}
		o.queue = append(o.queue, q)
	}
	return nil
}

func isDamage(err error) bool { return errors.Is(err, errDamaged) || disk.IsGone(err) }

// readFile returns an empty write with any error.
func (o *Outbox) readFile(id uint64, state string) (*queued, error) {
	file, err := o.folder.ReadFile(fileName(id, state))
	head, body, damage := decode(file)
	return head.queued(id, state, body), cmp.Or(err, damage)
}

// noteDamage refuses a write for good, even if its file can be read later. Should that not reach the disk, its ticket still keeps it below later writes.
func (o *Outbox) noteDamage(q *queued) {
	if o.folder.WriteFile(fileName(q.ID, damaged), nil) == nil {
		_ = o.folder.SyncDir()
	}
}

// createFile fails with ErrUnsure if the file may yet turn up after a restart.
func (o *Outbox) createFile(q *queued) (err error) {
	draft := fileName(q.ID, unfinished)
	defer func() {
		if err != nil {
			_ = o.folder.Remove(draft) // or the next start does
		}
	}()
	if err := o.folder.WriteFile(draft, encode(q)); err != nil {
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

// replaceFile writes down what has since been learnt of a waiting write. If it fails, the old file stays.
func (o *Outbox) replaceFile(q *queued) error {
	return errors.Join(disk.Replace(o.folder, fileName(q.ID, unfinished), fileName(q.ID, q.state), encode(q)), o.folder.SyncDir())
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
