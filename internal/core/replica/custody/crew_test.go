package custody

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

const tick = 20 * time.Millisecond

// crew runs keepers on real stores, with ideal news and transfers around them.
// Only custody's own messages can be lost.
type crew struct {
	t       testing.TB
	rand    *rand.Rand
	now     time.Duration
	devices []*member
	air     []sent
	log     []sent
	lose    func(m sent) bool
	jammed  bool
	results map[uint64]writing.Result
	lastID  uint64

	keys     *rand.ChaCha8
	incident *identity.Incident
	pool     *fake.Pool
}

type sent struct {
	from    *member
	payload []byte
}

type pull struct {
	key     item.Key
	version item.Version
	from    item.DeviceID
}

type word struct {
	at time.Duration
	holding.Incarnation
}

type member struct {
	overhears bool // what is sent to others, so that it can be a third holder
	*Keeper        // nil while it is off
	crew      *crew
	id        *identity.Identity
	disk      *fake.Disk
	hiccups   hiccups
	hasty     *disk.Hasty // if set, it stands in for those from the next start
	island    int
	group     int
	skew      time.Duration
	limit     int64
	twin      bool
	shaky     bool
	inMemory  bool
	stalled   bool          // what it collects never arrives
	mum       bool          // nor do its pulls
	offset    time.Duration // device time less the crew's
	staged    map[item.Key]*item.Sealed
	newsless  bool // it hears beacons, but no news
	unheard   bool // nobody has word of it
	pulls     []pull
	wanted    []store.Index
	words     map[item.DeviceID]word
	airIsFull bool
	lagging   bool // it cannot get level
	revoked   int  // keys, as far as it knows
	pulled    int  // bodies that came over the air
}

func newCrew(t testing.TB, seed uint64, size int) *crew {
	c := &crew{t: t, rand: rand.New(rand.NewPCG(seed, 0)), results: map[uint64]writing.Result{}}
	var err error
	c.keys, c.pool = rand.NewChaCha8([32]byte{}), fake.NewPool()
	c.incident, err = identity.NewIncident("test", c.keys)
	c.must(err)
	for n := range size {
		c.join(fmt.Sprint("device", n))
	}
	return c
}

func (c *crew) join(name string) {
	id, err := c.incident.Enroll(name, c.keys)
	c.must(err)
	d := &member{crew: c, id: id, disk: c.pool.NewDisk(c.rand.Uint64()), limit: 1 << 20}
	c.devices = append(c.devices, d)
	d.start()
}

func (c *crew) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (d *member) clock() time.Duration { return d.crew.now + d.offset }
func (d *member) wall() time.Time      { return time.Unix(1_800_000_000, 0).Add(d.crew.now + d.skew) }

func (d *member) start() {
	c := d.crew
	d.hiccups = hiccups{FS: d.disk}
	var folder disk.FS = &d.hiccups
	if d.hasty != nil {
		folder = d.hasty
	}
	s, err := store.Open(folder, d.id, d.wall(), c.rand.Uint64())
	c.must(err)
	d.offset = s.Epoch() - c.now
	d.staged, d.words, d.pulls, d.wanted = map[item.Key]*item.Sealed{}, map[item.DeviceID]word{}, nil, nil
	d.Keeper = New(holding.Config{
		Store: s, Chunks: chunks.New(chunks.Config{Store: s}), Identity: d.id, Host: d, Rand: rand.New(rand.NewPCG(c.rand.Uint64(), 0)),
		Budget: d.limit, Session: c.rand.Uint32(), InMemory: d.inMemory,
	}, d.clock())
}

func (d *member) kill() {
	d.Keeper = nil
	d.disk.Crash()
}

func (d *member) restart() {
	d.kill()
	d.start()
}

func (d *member) wipe() {
	d.kill()
	d.disk.Wipe()
	d.start()
}

func (d *member) neighbours() []*member {
	return slices.DeleteFunc(slices.Clone(d.crew.devices), func(o *member) bool {
		return o == d || o.Keeper == nil || o.island != d.island
	})
}

func (d *member) Send(payload []byte) { d.crew.air = append(d.crew.air, sent{d, payload}) }

func (d *member) Peers() (peers []holding.Peer) {
	for _, o := range d.neighbours() {
		peers = append(peers, holding.Peer{ID: o.Self, Quality: 1, Member: o.group == d.group, Shaky: o.shaky})
	}
	return peers
}

func (d *member) Toward(id item.DeviceID, _ []item.DeviceID) (item.DeviceID, bool) { return id, true }

func (d *member) Word(id item.DeviceID) (time.Duration, uint32, uint32, bool) {
	w, ok := d.words[id]
	return w.at, w.Disk, w.Session, ok
}

func (d *member) Starts(item.DeviceID) (uint16, time.Duration) { return 0, wire.LongAgo }

func (d *member) LevelIn(item.Key) bool { return d.Level() }
func (d *member) Recalls(string) bool   { return false }

func (d *member) RetiredUpTo(string) item.Version { return 0 }

func (d *member) Level() bool        { return len(d.words) > 0 && !d.lagging }
func (d *member) Alone() bool        { return len(d.neighbours()) == 0 }
func (d *member) BitsPerSecond() int { return 2_000_000 }

func (d *member) Doubts(store.Index) bool { return false }

func (d *member) SiteIsLinked() bool { return false }

func (d *member) Twin() bool { return d.twin }

func (d *member) Revoked(store.Index) bool { return false }

func (d *member) RevokedKeys() int { return d.revoked }

func (d *member) Flags(c *item.Commit) bool { return c.Unvouched }

func (d *member) RevokedAt(item.DeviceID) time.Duration { return wire.LongAgo }
func (d *member) Recover(i store.Index)                 { d.wanted = append(holding.Without(d.wanted, i), i) }
func (d *member) MakeRoom(bytes int) bool               { return d.Store.UsedBytes()+int64(bytes) <= d.limit }

func (d *member) Patience() time.Duration { return 0 }

func (d *member) MaySayAt(wire.Topic) time.Duration { return 0 }

func (d *member) Said(wire.Topic, int, int) {}

func (d *member) Carries(time.Duration, int, time.Duration) bool { return !d.airIsFull }

func (d *member) Evict(int) (evicted bool) {
	for b := range d.Store.Bodies() {
		if b.Role == store.Copy {
			evicted = d.Store.Remove(b.Index, b.Version) == nil
		}
	}
	return evicted
}

func (d *member) carryOut() {
	for effect := range d.Effects() {
		switch e := effect.(type) {
		case holding.Broadcast:
			d.Send(e)
		case holding.Stage:
			d.staged[e.Sealed.Key()] = e.Sealed
		case holding.Unstage:
			delete(d.staged, e.Key)
		case holding.Collect:
			d.pulls = append(d.pulls, pull{e.Key, e.Version, e.From})
		case holding.Abandon:
			d.Abandon(e.Key)
		case holding.Recover:
			d.Recover(e.Index)
		case holding.Hurry:
			d.Recover(e.Index)
		}
	}
}

func (d *member) Pulled(key item.Key) bool {
	return slices.ContainsFunc(d.neighbours(), func(o *member) bool {
		return !o.mum && slices.ContainsFunc(o.pulls, func(p pull) bool { return p.key == key && p.from == d.Self })
	})
}

func (d *member) Abandon(key item.Key) {
	d.pulls = slices.DeleteFunc(slices.Clone(d.pulls), func(p pull) bool { return p.key == key })
}

func (d *member) Announce(l store.Listing, guess store.Guess) {
	i, err := d.Store.Learn(l)
	d.crew.must(err)
	d.Store.SetGuess(i, guess)
	d.Learned(d.clock(), i)
}

func (d *member) hearNews(from *member) {
	if !from.unheard {
		d.words[from.Self] = word{d.clock(), from.Incarnation()}
		var beacon wire.Writer
		from.AppendBeacon(&beacon)
		r := wire.NewReader(beacon)
		d.ReadBeacon(from.Self, &r, wire.Never)
		d.HearBeaconFields(d.clock(), from.Self, from.BeaconFields(from.clock()))
	}
	for i := range store.Index(from.Store.Len()) {
		if e, s := from.Store.Entry(i), from.Store; e.Version > d.Highest(e.Key) && !d.newsless {
			proof, _, _ := item.ParseHead(s.Proof(i))
			d.Announce(store.Listing{
				Owner: s.Owner(i), Name: s.Name(i), Type: s.Type(i), Version: e.Version, Hallmark: e.Hallmark, Size: int(e.Size),
				SavedAt: e.SavedAt - from.offset + d.offset, Proof: proof,
			}, s.Guess(i))
		}
	}
}

func (d *member) headOf(key item.Key) *item.Sealed { return d.Shelf.Read(d.HeldOf(key)) }

func (d *member) head(i store.Index) *item.Sealed { return d.headOf(d.KeyOf(i)) }

func (d *member) fetchFrom(from *member) {
	for _, p := range d.pulls {
		s := from.staged[p.key]
		if p.version == from.Highest(p.key) {
			s = from.headOf(p.key)
		}
		if from.Self == p.from && !d.stalled && s != nil && s.Version == p.version {
			d.Abandon(p.key)
			d.pulled++
			d.Collected(d.clock(), s)
			d.carryOut()
		}
	}
	for _, i := range d.wanted {
		e := d.Store.Entry(i)
		if s := from.headOf(e.Key); s != nil && s.Version == e.Version && !d.mum {
			d.wanted = holding.Without(d.wanted, i)
			d.crew.must(d.Admit(d.clock(), i, s))
			d.carryOut()
		}
	}
}

func (c *crew) step() {
	c.now += tick
	air := c.air
	c.air, c.log = nil, append(c.log, air...)
	for _, m := range air {
		for _, d := range m.from.neighbours() {
			if c.lose == nil || !c.lose(m) {
				d.Hear(d.clock(), m.from.id.DeviceID, m.payload)
				d.carryOut()
			}
		}
	}
	for _, d := range c.devices {
		if d.Keeper == nil {
			continue
		}
		d.Store.Tick(d.clock(), d.wall())
		if c.now%(5*tick) == 0 {
			for _, o := range d.neighbours() {
				if c.now%(25*tick) == 0 {
					d.hearNews(o)
				}
				d.fetchFrom(o)
			}
		}
		d.Step(d.clock(), d.wall())
		d.carryOut()
		for _, r := range d.Writer.Results() {
			if _, twice := c.results[r.ID]; twice {
				c.t.Fatalf("write %d was answered twice", r.ID)
			}
			c.results[r.ID] = r
		}
	}
}

func (c *crew) run(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.step()
	}
}

func (d *member) writer() *writing.Writer { return d.Writer.At(d.clock(), d.wall()) }

// begin starts a write, which is a queued one if it has a ticket.
func (d *member) begin(r writing.Request) uint64 {
	d.crew.lastID++
	r.Wait = 5 * time.Second
	if r.Ticket.Seq != 0 {
		d.writer().Queue(d.crew.lastID, r)
	} else {
		d.writer().Write(d.crew.lastID, r)
	}
	return d.crew.lastID
}

func (c *crew) await(id uint64) writing.Result {
	c.t.Helper()
	for end := c.now + 5*time.Second + tick; c.now <= end; c.step() {
		if r, ok := c.results[id]; ok {
			return r
		}
	}
	c.t.Fatalf("write %d was not answered in time", id)
	return writing.Result{}
}

// expect writes, and fails the test on any other outcome.
func (d *member) expect(outcome writing.Outcome, r writing.Request) writing.Result {
	d.crew.t.Helper()
	result := d.crew.await(d.begin(r))
	if result.Outcome != outcome {
		d.crew.t.Fatalf("writing %.20q gave %+v, want outcome %d", r.Body, result, outcome)
	}
	return result
}

func (d *member) save(name, body string) item.Version {
	d.crew.t.Helper()
	return d.expect(writing.Saved, writing.Request{Name: name, Body: []byte(body)}).Version
}

// holders returns the running devices that have a body with this text in a role.
func (c *crew) holders(role store.Role, text string) []int {
	return c.find(text, func(d *member, b store.Body) bool { return b.Role == role })
}

func (c *crew) find(text string, suits func(*member, store.Body) bool) (found []int) {
	for n, d := range c.devices {
		if d.Keeper == nil {
			continue
		}
		for b := range d.Store.Bodies() {
			if s := d.Shelf.Read(b); suits(d, b) && s != nil && string(s.Body()) == text {
				found = append(found, n)
			}
		}
	}
	return found
}

// expectAnyRole checks on which devices a text lies at all.
func (c *crew) expectAnyRole(text string, want ...int) {
	c.t.Helper()
	if got := c.find(text, func(*member, store.Body) bool { return true }); !slices.Equal(got, want) {
		c.t.Fatalf("%q is on devices %v, want %v", text, got, want)
	}
}

func (c *crew) expectHolders(role store.Role, text string, want ...int) {
	c.t.Helper()
	if got := c.holders(role, text); !slices.Equal(got, want) {
		c.t.Fatalf("%q is %s on devices %v, want %v", text, role, got, want)
	}
}

func (d *member) Holder(store.Index) item.DeviceID { return 0 }

func (d *member) PulledByRadio(key item.Key) bool { return d.Pulled(key) }

func (d *member) TriesFor(item.DeviceID) int { return 1 }

func (d *member) FarEnds() []holding.Peer { return nil }

func (d *member) Lists(item.DeviceID, store.Index) bool { return false }

func (d *member) Copies(store.Index) iter.Seq[item.DeviceID] { return slices.Values([]item.DeviceID{}) }

func (d *member) Overheard(item.Key, item.Version) bool { return d.overhears }

func (d *member) Passing(key item.Key, version item.Version) *item.Sealed {
	for _, o := range d.neighbours() {
		if s := o.Shelf.BodyOf(holding.VersionID{Key: key, Version: version}); d.overhears && s != nil {
			return s
		}
	}
	return nil
}

func (d *member) Channel() holding.Channel {
	if d.crew.jammed {
		return holding.Jammed
	}
	return holding.Busy
}

func (d *member) SpareRoom() int64 { return math.MaxInt32 }
