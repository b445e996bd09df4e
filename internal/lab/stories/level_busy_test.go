package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// The holders cannot sense the writer, and the starting device can hardly hear it. Yet it drowns their echoes there.
func TestAStartingDeviceLooksBeyondAStaleMateBesideAHiddenSender(t *testing.T) {
	startBesideAHiddenSender(t, 30*time.Second, false, true)
}

func TestAHastyReadLooksBeyondAStaleMateBesideAHiddenSender(t *testing.T) { // bug 41
	startBesideAHiddenSender(t, 2*time.Second, false, false)
}

func TestAFloorOfZeroLooksBeyondAStaleMateBesideAHiddenSender(t *testing.T) { // bug 41
	startBesideAHiddenSender(t, 5*time.Second, true, false)
}

const hiddenSenderRounds = 40

func restartBesideAHiddenSender(t *testing.T, round uint64) (story, *sim.Call) {
	const mate = newcomer
	sc := crew(4, 3000)
	sc.Seed, sc.Movement = seed*hiddenSenderRounds+round, mobility.Still(camp, mobility.Point{Y: 3}, mobility.Point{X: 103}, mobility.Point{X: 103, Y: 3})
	writers := addCrew(sc, 2, harbour)
	photos := addItems(sc, writers[0], "photos/", 8, mapBytes)
	s := story{simtest.Start(t, sc, sim.Options{Workers: 1, Policy: "lru"})}
	s.RunFor(10 * time.Second)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.RunFor(12 * time.Second) // until the copy is on the disk
	s.Play(colleague, scenario.Kill)
	s.Place(mate, hill)
	edit := s.Save(owner, note)
	s.RunFor(20*time.Second + time.Duration(round)*60*time.Millisecond) // so that the hush falls at any moment
	for _, photo := range photos {
		s.Write(writers[0], writers[0], photo, mapBytes).WriteRequest.Wait = time.Minute
	}
	s.RunFor(time.Second / 2)
	for n, device := range writers {
		s.Place(device, mobility.Point{X: 252, Y: float64(n)})
	}
	s.Place(mate, mobility.Point{X: 103, Y: 3})
	s.Play(colleague, scenario.Start)
	return s, edit
}

// A reader that insists repeats a refused read, and must have the edit within a minute of the start.
func startBesideAHiddenSender(t *testing.T, wait time.Duration, sendsZero, insists bool) {
	t.Parallel()
	longtest.Slow(t)
	for round := range uint64(hiddenSenderRounds) {
		s, edit := restartBesideAHiddenSender(t, round)
		end := s.Now() + time.Minute
		readWithoutFloor := func() *sim.Call {
			read := s.Read(colleague, colleague, note)
			read.ReadRequest.Min = 0
			read.ReadRequest.HasFloor, read.ReadRequest.Wait, read.Unrecorded = sendsZero, min(wait, end-s.Now()), true
			return s.Await(read)
		}
		read := readWithoutFloor()
		for ; insists && read.Outcome != record.OK; read = readWithoutFloor() {
			if s.RunFor(time.Second); s.Now() >= end {
				t.Fatalf("seed %d: reads were refused for a minute, the last as %v", s.Seed, read.Outcome)
			}
		}
		if read.Outcome == record.OK && read.Version != edit.Version {
			t.Errorf("seed %d: a read without a floor got the old version", s.Seed)
		}
		s.Close()
	}
}

func TestAStartThatHasServedAnOwnerCallsItsOtherNamesUnknown(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	for round := range uint64(hiddenSenderRounds) {
		s, _ := restartBesideAHiddenSender(t, round)
		look := func(name string, olderOK bool) record.Outcome {
			read := s.Read(colleague, colleague, note)
			read.ReadRequest.Name += name
			read.ReadRequest.Min, read.ReadRequest.HasFloor, read.ReadRequest.Wait, read.ReadRequest.OlderOK, read.Unrecorded = 0, false, 0, olderOK, true
			return s.Await(read).Outcome
		}
		for end := s.Now() + 8*time.Second; s.Now() < end; {
			if look("", true) == record.OK && s.Status(colleague).Level && look("-never-written", false) != record.UnknownItem {
				t.Fatalf("seed %d: at %v it is catching up again", s.Seed, s.Now())
			}
		}
		s.Close()
	}
}
