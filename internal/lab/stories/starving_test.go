package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

// Each edit makes the others forget who holds the item. Edits that keep step with a device's ticks must not hide the holders for ever.
func TestAWipedDeviceSoonHasAKeptItemThatIsEditedEverySecond(t *testing.T) {
	t.Parallel()
	const keeper, wiped, step = 3, 10, 100 * time.Millisecond
	sc := crew(0)
	addCrew(sc, 12, camp)
	board := addItems(sc, owner, "board/", 1, 5000)[0]
	s := begin(t, sc)
	s.keep(keeper, "board/")
	editFor := func(limit time.Duration, done func() bool) {
		for end := s.Now() + limit; s.Now() < end && !done(); s.RunFor(step) {
			if s.Now()%time.Second == 0 {
				s.Edit(owner, board)
			}
		}
	}
	has := func() bool { return len(s.Holds(wiped, board)) > 0 }
	for phase := range time.Duration(10) {
		editFor(20*time.Second-s.Now()%time.Second+phase*step, func() bool { return false })
		s.Play(wiped, scenario.Kill, scenario.Wipe, scenario.Start)
		began := s.Now()
		if editFor(20*time.Second, has); !has() {
			t.Fatalf("the device that was wiped at %v still lacks the item at %v", began, s.Now())
		}
	}
	s.End()
}

// Repairs set a price that no copy can pay, but copies have a floor, and their wants must be there when its period comes.
func TestTheWorthiestReadIsAnsweredWhileRepairsFillTheAirForMinutes(t *testing.T) {
	t.Parallel()
	readBesideRepairs(t, crew(0))
}

// Those who overhear a repair then lack some of its pieces, and pull them to become its third holder.
func TestThirdsLeaveTheFloorToAReadOnLossyAir(t *testing.T) { // bug 749
	t.Parallel()
	longtest.Slow(t)
	sc := crew(0)
	sc.Radio.Loss = 0.1
	readBesideRepairs(t, sc)
}

func readBesideRepairs(t *testing.T, sc *scenario.Scenario) {
	members := addCrew(sc, 6, camp)
	reader := addCrew(sc, 1, hill)[0]
	board := addItems(sc, members[3], "board/", 1, 60_000)[0]
	addMaps(sc, owner, 170)
	s := begin(t, sc)
	s.Play(slices.IndexFunc(members, func(device int) bool { return s.Status(device).Backups > 100 }), scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(10 * time.Second)
	s.walk(camp, reader) // so that it has heard the price
	s.timed(70*time.Second, "the reader has the board", func() bool {
		s.Read(reader, reader, board)
		s.RunFor(time.Second)
		return len(s.Holds(reader, board)) > 0
	})
	if made := s.Counters()["backups_made"]; made > 150 {
		t.Errorf("the story needs repairs that go on, and %d have ended", made)
	}
	s.End()
}

// The wants of waiting reads are told at once, and on a slow channel they use up the whole allowance.
func TestAKeptItemComesWhileReadsWaitInVainOnASlowChannel(t *testing.T) {
	t.Parallel()
	sc := crew(0)
	sc.Radio.BitsPerS = core.MinBitsPerSecond
	addCrew(sc, 2, camp)
	others := addCrew(sc, 2, hill)
	reader := addCrew(sc, 1, harbour)[0]
	board, absent := addItems(sc, owner, "board/", 1, 20_000)[0], addItems(sc, others[0], "maps/", 20, 50_000)
	s := begin(t, sc)
	second := 0
	readOn := func() {
		s.ReadPatiently(reader, absent[second%len(absent)])
		s.RunFor(time.Second)
		second++
	}
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.Purpose == "data" }
	s.walk(hill, reader) // to learn of the maps
	s.Place(reader, beside(camp, reader))
	for range 40 {
		readOn()
	}
	s.Drop = nil
	s.keep(reader, "board/")
	s.timed(40*time.Second, "the reader has the board", func() bool {
		readOn()
		return len(s.Holds(reader, board)) > 0
	})
	s.End()
}

// Reads of small items are each worth more for their bytes, and never end. The reader misses so many of those that its own count for little.
func TestALargeItemThatIsReadAgainAndAgainOutbidsBusyAirInTheEnd(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const smallItems = 320
	sc := crew(0)
	sc.CopyBudgetBytes = 2_000_000
	members, reader := addCrew(sc, 32, camp), addCrew(sc, 1, hill)[0]
	board := addItems(sc, members[0], "board/", 1, 132_000)[0]
	var small []int
	for _, device := range members {
		small = append(small, addItems(sc, device, "notes/", smallItems/len(members), 10_000)...)
	}
	s := begin(t, sc)
	random := rand.New(rand.NewPCG(seed, 1))
	readFor := func(span time.Duration) {
		for end := s.Now() + span; s.Now() < end; s.RunFor(500 * time.Millisecond) {
			for _, device := range append(slices.Repeat([]int{reader}, 5), members...) {
				s.Read(device, device, small[random.IntN(len(small))])
			}
		}
	}
	readFor(30 * time.Second)
	s.Place(reader, camp)
	readFor(10 * time.Second)
	var reads []*sim.Call
	for !slices.ContainsFunc(reads, func(read *sim.Call) bool { return read.Done && read.Outcome == record.OK }) {
		if len(reads) == 132 {
			t.Fatal("beside its holder, the reader has missed the board once for each of its kilobytes")
		}
		reads = append(reads, s.Read(reader, reader, board))
		readFor(3 * time.Second)
	}
	t.Logf("it took %d reads", len(reads))
}

// Each of them counts for more than the last, and they add up while any waits.
func TestReadsThatAreMissedAgainAndAgainNeverOutrankRepairs(t *testing.T) {
	t.Parallel()
	sc := crew(0)
	members := addCrew(sc, 6, camp)
	readers := addCrew(sc, 4, hill)
	boards := addItems(sc, members[3], "board/", len(readers), mapBytes)
	addMaps(sc, owner, 170)
	s := begin(t, sc)
	s.Play(slices.IndexFunc(members, func(device int) bool { return s.Status(device).Backups > 100 }), scenario.Kill, scenario.Wipe, scenario.Start)
	s.walk(camp, readers...)
	asWrites := 0
	s.OnSend = func(_ int, frame core.Frame) {
		_, messages := s.open(frame.Bytes)
		for kind, payload := range wire.Messages(messages) {
			r := wire.NewReader(payload)
			r.Fixed(8) // the key
			r.Version()
			r.Fixed(7) // the shape
			if kind == wire.Piece && air.Grade(r.Byte()) >= air.Write {
				asWrites++
			}
		}
	}
	for range 240 {
		for n, reader := range readers {
			s.ReadPatiently(reader, boards[n])
		}
		s.RunFor(time.Second / 2)
	}
	if made := s.Counters()["backups_made"]; made > 165 || asWrites > 0 {
		t.Errorf("nobody writes, but %d pieces went as writes, beside repairs of which %d of 170 have ended", asWrites, made)
	}
}
