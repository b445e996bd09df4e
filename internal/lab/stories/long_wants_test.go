package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// avidCrew reads more notes than it can hold, and so keeps the air busy for good. Its first member owns theMap, and a visitor stands by.
type avidCrew struct {
	story
	members, notes []int
	visitor        int
	random         *rand.Rand
}

func beginAvidCrew(t *testing.T, mapBytes int) avidCrew {
	sc := crew(0)
	sc.CopyBudgetBytes = 2_000_000
	c := avidCrew{members: addCrew(sc, 16, camp), visitor: addCrew(sc, 1, camp)[0], random: rand.New(rand.NewPCG(seed, 1))}
	addItems(sc, owner, "maps/", 1, mapBytes)
	for _, device := range c.members {
		c.notes = append(c.notes, addItems(sc, device, "notes/", 30, 10_000)...)
	}
	sc.Specials = []scenario.Special{{Device: c.visitor, CopyBudgetBytes: 50_000_000}}
	c.story = begin(t, sc)
	return c
}

func (c avidCrew) readFor(span time.Duration) {
	for end := c.Now() + span; c.Now() < end; c.RunFor(200 * time.Millisecond) {
		for _, device := range c.members {
			c.Read(device, device, c.notes[c.random.IntN(len(c.notes))])
		}
	}
}

func (c avidCrew) expectMapWithin(limit time.Duration) {
	c.T.Helper()
	for began := c.Now(); !slices.Equal(c.Holds(c.visitor, theMap), c.Holds(owner, theMap)); c.readFor(time.Second) {
		if c.Now() > began+limit {
			c.T.Fatalf("after %v the visitor still lacks the map", limit)
		}
	}
}

// rewriteMap has the visitor come back to busy air, and to a map with no byte of the old one.
func (c avidCrew) rewriteMap() {
	c.walk(hill, c.visitor)
	c.Expect(c.Write(owner, owner, theMap, c.Items[theMap].Bytes), record.Saved)
	c.readFor(20 * time.Second)
	c.Place(c.visitor, camp)
}

// Bug 1467.
func TestALargeRetiredCopyGetsItsTurnOnBusyAir(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	c := beginAvidCrew(t, 200_000)
	c.Get(c.visitor, theMap)
	c.rewriteMap()
	c.expectMapWithin(12 * time.Minute)
}

// Bug 1468.
func TestAKeepAsksAgainSoonAfterALostListOnBusyAir(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	c := beginAvidCrew(t, 30_000)
	c.Play(c.visitor, scenario.Kill, scenario.Wipe)
	c.readFor(time.Minute) // by then the members have evicted the map, and so send it along with nothing
	c.Play(c.visitor, scenario.Start)
	c.readFor(15 * time.Second)
	if _, err := c.Node(c.visitor).Keep(c.Clock(c.visitor), core.Selection{Prefix: "maps/"}); err != nil || len(c.Holds(c.visitor, theMap)) > 0 {
		t.Fatal("the visitor has the map already, or cannot keep it:", err)
	}
	lostUntil := c.Now() + 3*time.Second
	c.Drop = func(frame medium.Delivery, _ int) bool {
		return frame.From == c.visitor && c.Now() < lostUntil && c.carriesKind(frame, wire.Wants)
	}
	c.expectMapWithin(14 * time.Second)
}

// Bug 1468.
func TestAKeepOverALinkNoticesAHolderThatWasLongAway(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 5000)
	s := onDemand(t, sc)
	holders := s.Holders(note, s.Holds(owner, note)[0])
	for _, device := range holders {
		s.Play(device, scenario.Kill)
	}
	if _, err := s.Node(eastReader).Keep(s.Clock(eastReader), core.Selection{Prefix: s.Items[note].Name}); err != nil {
		t.Fatal(err)
	}
	if s.RunFor(13 * time.Minute); len(s.Holds(eastReader, note)) > 0 {
		t.Fatal("the note came from nowhere")
	}
	for _, device := range holders {
		s.Play(device, scenario.Start)
	}
	s.Within(2*time.Minute, "the kept note has come", func() bool { return len(s.Holds(eastReader, note)) > 0 })
}

// What remains of that bug. The reader has read the note, but does not keep it.
func TestARefreshOverALinkNoticesAHolderThatWasLongAway(t *testing.T) {
	t.Parallel()
	s := onDemand(t, twoSites(simtest.Together, 5000))
	s.Get(eastReader, note)
	east := slices.DeleteFunc(s.Holders(note, s.Holds(owner, note)[0]), func(device int) bool { return device <= westVan })
	for _, device := range east {
		s.Play(device, scenario.Kill)
	}
	edit := s.Expect(s.Write(owner, owner, note, 5000), record.Saved)
	s.RunFor(30 * time.Second)
	holders := s.Holders(note, edit.Version)
	for _, device := range holders {
		s.Play(device, scenario.Kill)
	}
	for _, device := range east {
		s.Play(device, scenario.Start)
	}
	s.RunFor(13 * time.Minute)
	for _, device := range holders {
		s.Play(device, scenario.Start)
	}
	s.T = knownbug.Expect(t, 1468, "it is still not true that the edit has come")
	s.Within(2*time.Minute, "the edit has come", func() bool { return slices.Contains(s.Holds(eastReader, note), edit.Version) })
}

// So does this.
func TestARefreshAsksAgainSoonAfterALostListOnBusyAir(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	c := beginAvidCrew(t, 30_000)
	c.Get(c.visitor, theMap)
	c.rewriteMap()
	var lostUntil time.Duration
	c.Drop = func(frame medium.Delivery, _ int) bool {
		if frame.From != c.visitor || !c.carriesKind(frame, wire.Wants) {
			return false
		} else if lostUntil == 0 {
			lostUntil = c.Now() + 3*time.Second
		}
		return c.Now() < lostUntil
	}
	c.T = knownbug.Expect(t, 1468, "^after 14s the visitor still lacks the map$")
	c.expectMapWithin(14 * time.Second)
}
