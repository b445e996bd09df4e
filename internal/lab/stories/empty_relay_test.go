package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/catalog/news"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// Two pairs are out of each other's reach until relays are switched on between them. Those need minutes for the catalog.
func TestNoOldCopyOutlastsAMinuteBehindRelaysThatLackTheCatalog(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const reader, mate, absent, firstRelay, matesNote = 2, 3, 4, 6, 1
	for name, c := range map[string]struct {
		relays            int
		bothEdit, restart bool
	}{
		"one is empty":                  {relays: 1},
		"the readers have news too":     {relays: 1, bothEdit: true},
		"three are empty":               {relays: 3},
		"one has a part of the catalog": {relays: 1, restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := crew(firstRelay+c.relays, 500)
			sc.Radio.BitsPerS, sc.Radio.Loss = 500_000, 0.4
			addItems(sc, mate, "notes/", 1, 500)
			addItems(sc, absent, "victims/", 12_000, 10)
			for device := absent; device < len(sc.Movement); device++ {
				sc.Movement[device] = mobility.Still(beside(hill, device))[0]
			}
			s, relays := begin(t, sc), upTo(firstRelay, firstRelay+c.relays)
			for device := absent; device < s.Devices(); device++ {
				s.Play(device, scenario.Kill)
			}
			s.Expect(s.ReadPatiently(reader, note), record.OK)
			s.Place(backup, mobility.Point{Y: 1})
			for _, device := range []int{reader, mate} {
				s.Place(device, mobility.Point{X: 100 * float64(c.relays+1), Y: float64(device)})
			}
			s.RunFor(20 * time.Second)
			edit := s.Edit(owner, note)
			for s.Await(edit).Outcome != record.Saved {
				edit = s.Repeat(edit)
			}
			for c.bothEdit && s.Await(s.Edit(mate, matesNote)).Outcome != record.Saved {
			}
			s.RunFor(20 * time.Second)
			for n, relay := range relays {
				s.Place(relay, mobility.Point{X: 100 * float64(n+1)})
				s.Play(relay, scenario.Wipe, scenario.Start)
			}
			if c.restart {
				s.Place(firstRelay, mobility.Point{X: 210})
				s.RunFor(20 * time.Second)
				s.Flush(firstRelay)
				s.Place(firstRelay, mobility.Point{X: 100})
				s.Play(firstRelay, scenario.Kill, scenario.Start)
			}
			met := s.Now()
			for s.knows(reader, note) != edit.Version {
				if s.RunFor(time.Second); s.Now() > met+20*time.Minute {
					t.Fatal("the news has not come")
				}
				if got := s.peek(reader, note); s.Now() >= met+time.Minute && got.Outcome == record.OK && got.Version < edit.Version {
					t.Fatalf("%v after the start, the old version was served", s.Now()-met)
				}
			}
			t.Logf("the news took %v, when the relay had %d items", s.Now()-met, s.Status(firstRelay).Items)
		})
	}
}

// The relay gets the latest versions from the readers, and then no more of the catalog, before it hears the holders.
func TestARelayThatLacksTheCatalogPassesAnEditOn(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const reader, mate, relay = 2, 3, 4
	sc := crew(5, 500)
	addItems(sc, mate, "victims/", 6000, 10)
	s := begin(t, sc)
	s.walk(hill, owner, backup)
	edit := s.Save(owner, note)
	s.Place(relay, mobility.Point{X: 120})
	s.Play(relay, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "the relay has begun", func() bool { return s.Status(relay).Items > 2000 })
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == relay && news.IsBacklog(len(frame.Bytes)) && s.carriesNotices(frame)
	}
	s.RunFor(20 * time.Second)
	s.Place(owner, mobility.Point{X: 220})
	s.Place(backup, mobility.Point{X: 220, Y: 1})
	s.Within(time.Minute, "the reader has the news", func() bool { return s.knows(reader, note) == edit.Version })
}

// Eight relays are switched on between two pairs that both have news, and every other one is empty.
func TestNoOldCopyOutlastsAMinuteBehindALongRowThatLosesMostFrames(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "it plays many rows")
	const reader, mate, firstRelay, relays, matesNote, rounds = 2, 3, 4, 8, 1, 20
	for round := range uint64(rounds) {
		sc := crew(firstRelay+relays, 500)
		sc.Seed, sc.Radio.BitsPerS, sc.Radio.Loss = seed*rounds+round, 500_000, 0.6
		addItems(sc, mate, "notes/", 2000, 10)
		s := begin(t, sc)
		s.Expect(s.ReadPatiently(reader, note), record.OK)
		for n := range relays {
			s.Play(firstRelay+n, scenario.Kill)
			s.Place(firstRelay+n, mobility.Point{X: 100 * float64(n+1)})
		}
		s.walk(mobility.Point{X: 100*relays + 70}, reader, mate)
		edit := s.Edit(owner, note)
		for s.Await(edit).Outcome != record.Saved {
			edit = s.Repeat(edit)
		}
		s.Await(s.Edit(mate, matesNote))
		for n := range relays {
			if n%2 == 0 {
				s.Play(firstRelay+n, scenario.Wipe)
			}
			s.Play(firstRelay+n, scenario.Start)
		}
		met := s.Now()
		for s.RunFor(time.Minute); s.Now() < met+3*time.Minute && s.knows(reader, note) != edit.Version; s.RunFor(time.Second) {
			if got := s.peek(reader, note); got.Outcome == record.OK && got.Version < edit.Version {
				t.Errorf("round %d: %v after the start, the old version was served", round, s.Now()-met)
				break
			}
		}
		s.Close()
	}
}
