package outbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Each write is one file: a SHA-256 of the rest, a line of JSON, and the body.
// Its name is its ID and its state.
const (
	unfinished = "new"
	waiting    = "waiting"
	discarded  = "discarded" // it has no body
)

// refusals names the state of a write by the outcome that ended its tries.
var refusals = map[custody.Outcome]string{
	custody.NotFound:        "not-found",
	custody.ConditionFailed: "condition-failed",
	custody.KeyReused:       "key-reused",
	custody.Unconfirmed:     custody.Superseded,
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
}

func fileName(id uint64, state string) string { return fmt.Sprintf("%016d.%s", id, state) }

func parseFileName(name string) (id uint64, state string, ok bool) {
	number, state, _ := strings.Cut(name, ".")
	id, err := strconv.ParseUint(number, 10, 53)
	return id, state, err == nil && name == fileName(id, state)
}

func encode(write custody.Request, h handover) []byte {
	head, _ := json.Marshal(fileHead{ // plain fields always encode
		write.Name, write.Type, write.Place, write.Delete, write.IdempotencyKey, write.IfMatch, write.IfAbsent, h.handedOver.wall.UnixMilli(),
		h.handedOver.time, write.OrMatch, write.IfPresent, h.cancels,
		h.handedOver.guessed, write.KeepPlace, h.UndoesSent, h.resent,
	})
	content := append(append(head, '\n'), write.Body...)
	sum := sha256.Sum256(content)
	return append(sum[:], content...)
}

func decode(file []byte) (write custody.Request, h handover, err error) {
	if len(file) < sha256.Size || sha256.Sum256(file[sha256.Size:]) != [sha256.Size]byte(file) {
		return write, h, errDamaged
	}
	line, body, _ := bytes.Cut(file[sha256.Size:], []byte("\n"))
	var head fileHead
	if json.Unmarshal(line, &head) != nil {
		return write, h, errDamaged
	}
	return custody.Request{
		Name: head.Name, Body: body, Type: head.Type, Place: head.Place, KeepPlace: head.KeepPlace, Delete: head.Delete,
		IdempotencyKey: head.Key, IfMatch: head.IfMatch, IfAbsent: head.IfAbsent, OrMatch: head.OrMatch, IfPresent: head.IfPresent,
	}, handover{moment{time.UnixMilli(head.QueuedMs), head.QueuedAt, head.Guessed}, head.Cancels, head.UndoesSent, head.Resent}, nil
}

// load reads the folder. A damaged file is listed as such, and never erased.
func (o *Outbox) load() error {
	files, err := o.folder.List()
	if err != nil {
		return err
	}
	for _, file := range files {
		id, state, ok := parseFileName(file.Name)
		if !ok {
			continue
		}
		o.lastID = max(o.lastID, id)
		if state == unfinished {
			// Nobody was told that it was queued.
			if err := o.folder.Remove(file.Name); err != nil {
				return err
			}
			continue
		}
		q := &queued{Entry: Entry{ID: id}, state: state, repeat: true, inOrder: true}
		write, h, err := o.readFile(q)
		if err != nil && !q.Damaged {
			return err
		}
		q.describe(write, h)
		for outcome, refusal := range refusals {
			if state == refusal {
				q.Result = custody.Result{Outcome: outcome, Reason: refusal}
			}
		}
		if state == discarded {
			o.discarded = append(o.discarded, q)
		} else {
			o.queue = append(o.queue, q)
		}
	}
	return nil
}

func (o *Outbox) readFile(q *queued) (write custody.Request, h handover, err error) {
	file, err := o.folder.ReadFile(fileName(q.ID, q.state))
	if err == nil {
		write, h, err = decode(file)
	}
	q.Damaged = errors.Is(err, errDamaged) || disk.IsGone(err)
	return write, h, err
}

func (o *Outbox) createFile(q *queued, body []byte) (err error) {
	draft, final := fileName(q.ID, unfinished), fileName(q.ID, q.state)
	defer func() {
		if err != nil {
			// At most one of them exists.
			_, _ = o.folder.Remove(draft), o.folder.Remove(final)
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
	if err := o.folder.Rename(draft, final); err != nil {
		return err
	}
	return o.folder.SyncDir()
}

// removeFile is durable, so that no crash can replay a write after a later one.
func (o *Outbox) removeFile(q *queued) error {
	if err := o.folder.Remove(fileName(q.ID, q.state)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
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
