package outbox

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var ada, bo = must(identity.Load("testdata/d3c70b5/ada.id")), must(identity.Load("testdata/d3c70b5/bo.id"))

// owner is a real core with its outbox, in virtual time. It is alone until it meets its neighbour.
type owner struct {
	seen []listing
	*Outbox
	t               *testing.T
	node, neighbour *core.Node
	data, files     *fake.Disk
	card            disk.FS // the outbox's view of files
	now, skew       time.Duration
	starts          byte
	linked          bool
	partsOnce       func() bool // unless nil, it loses the link as soon as this holds, with that step's frames
	entered         sync.Mutex

	bases     map[string]item.Version
	direct    *writing.Result
	cursor    core.Cursor
	published []string // what the neighbour has ever had: bodies, and "deletion"
}

func newOwner(t *testing.T) *owner {
	pool := fake.NewPool()
	d := &owner{bases: map[string]item.Version{}, t: t, data: pool.NewDisk(1), files: pool.NewDisk(2), now: time.Hour}
	d.card, d.neighbour = d.files, d.start(bo, pool.NewDisk(3), core.DefaultBudgetBytes)
	d.cursor = d.neighbour.List(d.clock(), core.Query{}).Cursor
	d.restart()
	d.run(3 * time.Second)
	return d
}

func (d *owner) clock() core.Clock {
	return core.Clock{Running: d.now, Wall: time.Unix(1_800_000_000, 0).Add(d.now + d.skew)}
}

func (d *owner) start(id *identity.Identity, data disk.FS, budgetBytes int64) *core.Node {
	d.starts++
	return must(core.Start(core.Config{
		Identity: id, Disk: data, BudgetBytes: budgetBytes, BitsPerSecond: core.DefaultBitsPerSecond, Boot: fmt.Sprint(d.starts), Seed: [32]byte{d.starts},
	}, d.clock()))
}

// restart loses the power, and starts again a second later.
func (d *owner) restart() {
	d.data.Crash()
	d.files.Crash()
	d.now += time.Second
	d.node, d.Outbox = d.start(ada, d.data, core.DefaultBudgetBytes), must(Open(d.card))
	d.Resume(host{d})
}

func (d *owner) run(span time.Duration) {
	for end := d.now + span; d.now < end; d.now += 20 * time.Millisecond {
		for _, result := range d.step(d.node, d.neighbour) {
			if Owns(result) {
				d.Settle(result)
			} else {
				d.direct = &result
			}
		}
		d.step(d.neighbour, d.node)
		var news []core.Listed
		news, _, d.cursor, _ = d.neighbour.Changes(d.clock(), d.cursor, "", "", 0)
		for _, l := range news {
			if text := d.says(l.Name); text != "" && !l.Arrived && !slices.Contains(d.seen, listing{l.Name, l.Version}) { // news of a displaced version lists it again
				d.published, d.seen = append(d.published, text), append(d.seen, listing{l.Name, l.Version})
			}
		}
	}
}

func (d *owner) step(n, other *core.Node) []writing.Result {
	out := n.Step(d.clock())
	if d.partsOnce != nil && d.partsOnce() {
		d.linked, d.partsOnce = false, nil
	}
	for _, frame := range out.Frames {
		if d.linked {
			other.Hear(d.clock(), slices.Clone(frame.Bytes))
		}
	}
	n.Left(len(out.Frames))
	return slices.Clone(out.Writes)
}

// says returns what the neighbour has of an item.
func (d *owner) says(name string) string {
	switch s, _, held := d.neighbour.Export(d.clock(), "ada", name); {
	case !held:
		return ""
	case s.Deleted:
		return "deletion"
	default:
		return string(s.Body())
	}
}

// meet lasts until no write waits.
func (d *owner) meet() {
	d.t.Helper()
	d.linked = true
	for end := d.now + time.Minute; d.Count().Waiting > 0; d.run(time.Second) {
		if d.now > end {
			d.t.Fatalf("after a minute the outbox has %+v", d.List())
		}
	}
	d.linked = false
}

// based gives a key's first try the item's tip, as Cairn's clients do, and its repeats the same.
func (d *owner) based(write writing.Request) writing.Request {
	if _, sent := d.bases[write.IdempotencyKey]; !sent && write.First {
		d.bases[write.IdempotencyKey] = d.node.Tip(write.Name)
	}
	write.SentOver = cmp.Or(write.SentOver, d.bases[write.IdempotencyKey])
	return write
}

// writes sends a write past the outbox.
func (d *owner) writes(write writing.Request) writing.Result {
	write.Wait, d.direct = 20*time.Second, nil
	for d.node.Write(d.clock(), 1, d.based(write)); d.direct == nil; {
		d.run(100 * time.Millisecond)
	}
	return *d.direct
}

// saved gives the item "victims" a version, if the body is not empty, and leaves the owner alone again.
func (d *owner) saved(body string) item.Version {
	d.t.Helper()
	if body == "" {
		return 0
	}
	d.linked = true
	result := d.writes(edit(body))
	if d.linked, d.published = false, nil; result.Outcome != writing.Saved {
		d.t.Fatalf("%q got %+v", body, result)
	}
	d.run(20 * time.Second)
	return result.Version
}

// sends offers a write to the outbox.
func (d *owner) sends(write writing.Request) (_ Entry, left bool) {
	d.t.Helper()
	entry, left, err := d.Write(d.t.Context(), d.based(write))
	if err != nil {
		d.t.Fatal(err)
	}
	d.run(100 * time.Millisecond)
	return entry, left
}

// queues returns the last entry.
func (d *owner) queues(writes ...writing.Request) (entry Entry) {
	d.t.Helper()
	for _, write := range writes {
		var left bool
		if entry, left = d.sends(write); left {
			d.t.Fatalf("%s got %+v", write.IdempotencyKey, entry.Result)
		}
	}
	return entry
}

// answers sends a write that must get the same answer with the outbox and without.
func (d *owner) answers(write writing.Request) writing.Result {
	d.t.Helper()
	entry, left := d.sends(write)
	direct := d.writes(write)
	if direct.ID = 0; !left || direct != entry.Result {
		d.t.Fatalf("%s gets %+v with the outbox, and %+v without", write.IdempotencyKey, entry.Result, direct)
	}
	return direct
}

func (d *owner) discards(key string) writing.Waiting {
	d.t.Helper()
	list := d.List()
	_, was, err := d.Discard(list[slices.IndexFunc(list, func(e Entry) bool { return e.Write.IdempotencyKey == key })].ID)
	if err != nil {
		d.t.Fatal(err)
	}
	d.run(100 * time.Millisecond)
	return was
}

func (d *owner) keys(refused bool) (keys []string) {
	for _, e := range d.List() {
		if e.Refused() == refused {
			keys = append(keys, e.Write.IdempotencyKey)
		}
	}
	return keys
}

// ends has the owner meet its neighbour, which must get just these texts, in order. The writes of the other keys must stay as refused.
func (d *owner) ends(published []string, refused ...string) {
	d.t.Helper()
	if d.meet(); !slices.Equal(d.published, published) || !slices.Equal(d.keys(true), refused) {
		d.t.Errorf("%q were published and %q refused, want %q and %q", d.published, d.keys(true), published, refused)
	}
}

type texts = []string

// host is the owner as its outbox sees it.
type host struct{ *owner }

// enter is for a request that has stalled, which goes on beside its caller.
func (h host) enter() (leave func()) { h.entered.Lock(); return h.entered.Unlock }

func (h host) Wall() time.Time                    { return h.clock().Wall }
func (h host) Time() time.Duration                { return h.node.TimeAt(h.now) }
func (h host) Guessed() store.Guess               { return h.node.Guessed() }
func (h host) Note(r writing.Request)             { defer h.enter()(); h.node.Note(h.clock(), r) }
func (h host) Queue(id uint64, r writing.Request) { h.node.Queue(h.clock(), id, r) }
func (h host) Waiting(key string) writing.Waiting { defer h.enter()(); return h.node.Waiting(key) }
func (h host) Sync(time.Duration)                 { h.node.Flush() }

func (h host) Claim(r writing.Request) (release func()) {
	node := h.node
	claim := node.Claim(r)
	return func() { node.Release(claim) }
}

func (h host) Accept(r writing.Request) (order.Ticket, writing.Result) {
	defer h.enter()()
	return h.node.Accept(h.clock(), r)
}

func (h host) Unqueue(key string, forGood bool) writing.Waiting { return h.node.Unqueue(key, forGood) }

func (h host) Evict(bytes int) bool {
	c, small := h.card.(*card)
	return small && c.evict(bytes)
}

// edit is the first try of a write of "victims", whose key is its body.
func edit(body string) writing.Request {
	return writing.Request{Name: "victims", Body: []byte(body), IdempotencyKey: body, First: true}
}

// note is one of an item of its own.
func note(name string) writing.Request { return of(name, edit(name)) }

func deletion(key string) writing.Request {
	return writing.Request{Name: "victims", Delete: true, IdempotencyKey: key, First: true}
}

func of(name string, w writing.Request) writing.Request { w.Name = name; return w }

func after(key string, w writing.Request) writing.Request { w.After = key; return w }

func over(v item.Version, w writing.Request) writing.Request { w.IfMatch = v; return w }

func ifAbsent(w writing.Request) writing.Request { w.IfAbsent = true; return w }

func urgent(w writing.Request) writing.Request { w.Type = item.MarkUrgent("text/plain"); return w }

func followUp(w writing.Request) writing.Request {
	w.Name, w.Subject = "victims/@ada/evacuated", "victims"
	return w
}

func dated(ago time.Duration, w writing.Request) writing.Request {
	w.First, w.RepeatAfter, w.Waited = false, ago, ago
	return w
}

// guessed is a repeat that only a wall clock has dated.
func guessed(w writing.Request) writing.Request {
	w.Guessed = true
	return dated(time.Hour, w)
}

type listing struct {
	name    string
	version item.Version
}
