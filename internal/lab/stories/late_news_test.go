package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

// peek reads what a device has at hand.
func (s story) peek(device, item int) *sim.Call {
	read := s.Read(device, device, item)
	read.ReadRequest.Wait, read.Unrecorded = 0, true
	return s.Await(read)
}

// expectOutdatedToGo watches from a minute after a meeting until the end. By then the readers must know of the edit.
func (s story) expectOutdatedToGo(met, end time.Duration, edit *sim.Call, readers ...int) {
	s.T.Helper()
	for s.RunFor(met + 59*time.Second - s.Now()); s.Now() < met+end; s.RunFor(time.Second) {
		for _, reader := range readers {
			if got := s.peek(reader, int(edit.Item)); got.Outcome == record.OK && got.Version < edit.Version {
				s.T.Fatalf("%v after the meeting, device %d served the old version", s.Now()-met, reader)
			}
		}
	}
	for _, reader := range readers {
		if s.knows(reader, int(edit.Item)) != edit.Version {
			s.T.Fatalf("%v after the meeting, device %d has not heard of the edit", end, reader)
		}
	}
}

func (s story) carriesNotices(frame medium.Delivery) bool { return s.carriesKind(frame, wire.Notices) }

func (s story) carriesKind(frame medium.Delivery, wanted wire.Kind) bool {
	_, messages := s.open(frame.Bytes)
	for kind := range wire.Messages(messages) {
		if kind == wanted {
			return true
		}
	}
	return false
}

// No single link is slow enough to raise an alarm.
func TestNewsThatCrawlsAlongARowLeavesNoOldCopyServed(t *testing.T) {
	t.Parallel()
	const devices, last, eachHop = 9, 8, 15 * time.Second
	s := begin(t, crew(devices, 3000))
	s.Expect(s.ReadPatiently(last, note), record.OK)
	s.chain(upTo(0, devices)...)
	s.RunFor(time.Minute)
	saved := s.Now()
	s.Drop = func(frame medium.Delivery, to int) bool {
		return s.Now() < saved+time.Duration(to-backup)*eachHop && s.carriesNotices(frame)
	}
	s.expectOutdatedToGo(saved, 150*time.Second, s.Save(owner, note), last)
	s.Within(time.Minute, "the doubt has ended", func() bool { return !s.Status(last).Behind })
}

func TestAReaderBehindADeviceThatGetsNoNewsServesNoOldCopy(t *testing.T) {
	t.Parallel()
	const between, reader, mate, mates = 2, 3, 4, 1
	sc := crew(5, 3000)
	addItems(sc, mate, "notes/", 1, 3000)
	s := begin(t, sc)
	s.Expect(s.ReadPatiently(reader, note), record.OK)
	s.chain(upTo(0, 5)...)
	s.RunFor(time.Minute)
	saved := s.Now()
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == between && s.Now() < saved+90*time.Second && s.carriesNotices(frame)
	}
	s.Save(mate, mates) // which is all that its alarm seems to be about
	s.expectOutdatedToGo(saved, 150*time.Second, s.Save(owner, note), reader)
}

// The edit is the last to cross, since it is the oldest.
func TestABacklogThatTakesMinutesLeavesNoOldCopyServed(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	s, edit, readers := mergeWithABacklog(t)
	s.expectOutdatedToGo(s.Now(), 6*time.Minute, edit, readers...)
	if slices.ContainsFunc(readers, func(reader int) bool { return s.peek(reader, note).Outcome == record.CatchingUp }) {
		t.Error("the doubt has outlasted the backlog")
	}
}

// mergeWithABacklog joins a row of readers to an edit, behind more news than their channel carries in minutes.
func mergeWithABacklog(t *testing.T) (_ story, edit *sim.Call, readers []int) {
	const row, backlog = 5, 4200
	sc := crew(2+row, 3000)
	sc.Radio.BitsPerS = 250_000
	random := rand.New(rand.NewPCG(1, 1))
	for range backlog {
		name := "r/"
		for len(name) < 240 {
			name += fmt.Sprintf("%x", random.Uint64())
		}
		sc.Items = append(sc.Items, scenario.Item{Owner: backup, Name: name, Bytes: 10})
	}
	s := begin(t, sc)
	readers = upTo(2, 2+row)
	for _, reader := range readers {
		s.Expect(s.ReadPatiently(reader, note), record.OK)
	}
	for _, reader := range readers {
		s.Place(reader, hill.Add(mobility.Point{X: 95 * float64(reader)}))
	}
	s.RunFor(20 * time.Second)
	edit = s.Save(owner, note)
	for first := 1; first <= backlog; first += 10 {
		var writes []*sim.Call
		for n := range 10 {
			writes = append(writes, s.Write(backup, backup, first+n, 10))
		}
		for _, w := range writes {
			s.Await(w)
		}
	}
	s.chain(upTo(backup, 2+row)...)
	s.Place(owner, harbour)
	return s, edit, readers
}

func TestAHolderThatHearsNothingStillRetiresOldCopies(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		holder   int
		restarts bool
	}{"the backup": {backup, false}, "the backup, restarted": {backup, true}, "a reader": {4, false}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(5, 3000))
			s.Expect(s.ReadPatiently(colleague, note), record.OK)
			s.Expect(s.ReadPatiently(newcomer, note), record.OK)
			s.walk(hill, colleague, newcomer)
			for _, reader := range []int{colleague, newcomer} {
				s.Play(reader, scenario.Kill, scenario.Start) // so that neither knows the holder to be live
			}
			edit := s.Save(owner, note)
			s.Expect(s.ReadPatiently(c.holder, note), record.OK)
			s.RunFor(time.Minute)
			if s.Play(c.holder, scenario.Deafen); c.restarts {
				s.Play(c.holder, scenario.Kill, scenario.Start)
			}
			s.Place(c.holder, hill)
			s.expectOutdatedToGo(s.Now(), 2*time.Minute, edit, colleague, newcomer)

			// Nothing shows that those frames were not a recording.
			s.Play(c.holder, scenario.Kill)
			if listed := s.listing(colleague, note); !listed.AgeAtLeast {
				t.Errorf("the edit's age of %v is given as exact", listed.Age)
			}
			s.walk(camp, colleague)
			s.Within(time.Minute, "a measured age has replaced it", func() bool { return !s.listing(colleague, note).AgeAtLeast })
		})
	}
}

func (s story) listing(device, item int) core.Listed {
	return s.Node(device).List(s.Clock(device), core.Query{Owner: s.Owner(item), Prefix: s.Items[item].Name, Limit: 1}).Items[0]
}
