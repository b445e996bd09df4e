package stories

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/noise"
)

const smallBudget = 2_000_000

// besideSmallBudget saves a large body, and then brings in a colleague with a small budget.
func besideSmallBudget(t *testing.T, body []byte) story {
	t.Parallel()
	sc := crew(3, 1000)
	sc.Specials = []scenario.Special{{Device: colleague, CopyBudgetBytes: smallBudget}}
	s := beginUnder(t, "lru", sc)
	s.walk(harbour, colleague)
	s.saveLarge(body)
	s.walk(camp, colleague)
	return s
}

func TestABodyOfTwiceTheBudgetIsReadInRanges(t *testing.T) { // bug 1017
	const rangeBytes = smallBudget / 10
	body := noise.Bytes(2 * smallBudget)
	s := besideSmallBudget(t, body)
	s.Expect(s.readLarge(colleague, time.Minute), record.NoRoom) // which says to read it in ranges
	for at := 0; at < len(body); at += rangeBytes {
		read, span := s.readLarge(colleague, 20*time.Second), sim.Span{at, at + rangeBytes}
		read.ReadRequest.Span = span
		answer := s.Expect(read, record.OK).ReadResult
		if got, err := s.LargeBytes(colleague, answer.Sealed, span); err != nil || !bytes.Equal(got, body[at:at+rangeBytes]) {
			t.Fatalf("the range at %d has other bytes, or %v", at, err)
		}
		answer.Taken()
	}
	s.End()
}

func TestAReadThatLackedRoomGetsItOnceTheOtherHasEnded(t *testing.T) { // bug 1252
	const rangeBytes = smallBudget / 2
	s := besideSmallBudget(t, noise.Bytes(2*smallBudget))
	read := func(from int, want record.Outcome) *sim.Call {
		call := s.readLarge(colleague, 30*time.Second)
		call.ReadRequest.Span = sim.Span{from, from + rangeBytes}
		return s.Expect(call, want)
	}
	other := read(0, record.OK).ReadResult
	read(smallBudget, record.NoRoom) // while the other client is still taking its answer
	other.Taken()
	s.RunFor(2 * time.Second)
	read(smallBudget, record.OK)
	s.End()
}

func TestWhetherALargeKeepFitsGoesByItsPackedSize(t *testing.T) { // bug 1016
	var layer bytes.Buffer
	for n := 0; layer.Len() < 3*smallBudget; n++ {
		fmt.Fprintf(&layer, `{"type": "Feature", "properties": {"id": %d, "note": "not yet searched"}},`, n)
	}
	t.Run("a layer", func(t *testing.T) {
		s := besideSmallBudget(t, layer.Bytes())
		s.Flush(colleague)
		s.Play(colleague, scenario.Kill, scenario.Start)
		if _, err := s.Node(colleague).Keep(s.Clock(colleague), core.Selection{}); err != nil {
			t.Fatal(err)
		}
		s.Within(time.Minute, "it is kept", func() bool { return s.Node(colleague).Readiness(s.Clock(colleague), core.Selection{}).Ready() })
		s.End()
	})
	t.Run("a photo", func(t *testing.T) {
		s := besideSmallBudget(t, noise.Bytes(smallBudget))
		if _, err := s.Node(colleague).Keep(s.Clock(colleague), core.Selection{}); !errors.Is(err, core.ErrNoRoom) {
			t.Errorf("a keep that cannot fit gave %v", err)
		}
		s.End()
	})
}

// otherPhoto shares no chunk with noise.Bytes.
func otherPhoto(size int) []byte {
	body := noise.Bytes(size)
	slices.Reverse(body)
	return body
}

func TestAKeptLargeBodyIsReplacedWhereOnlyOneVersionFits(t *testing.T) { // bug 1233
	const size = smallBudget * 6 / 10
	s := besideSmallBudget(t, noise.Bytes(size))
	if _, err := s.Node(colleague).Keep(s.Clock(colleague), core.Selection{}); err != nil {
		t.Fatal(err)
	}
	s.Within(time.Minute, "it is kept", func() bool { return s.holdsWhole(colleague, largeItem) })
	s.walk(harbour, colleague)
	next := otherPhoto(size)
	s.saveLarge(next)
	s.Place(colleague, beside(camp, colleague))
	s.RunFor(time.Minute)
	s.walk(harbour, colleague)
	s.expectLarge(next, colleague)
	s.End()
}

func TestALargeEditThatItsKeeperHasNoRoomForIsNotSigned(t *testing.T) { // bug 1234
	t.Parallel()
	const size = 3_000_000
	sc, body := crew(2, 1000), noise.Bytes(size)
	sc.CopyBudgetBytes = 5_000_000
	s := begin(t, sc)
	s.saveLarge(body)
	s.saveLarge(edited(body)) // which needs little room
	s.Expect(s.putLarge(otherPhoto(size), 30*time.Second), record.NotSaved)
	s.Save(owner, largeItem)
	s.End()
}

// strandPhoto has a pair sign a photo that the small budget could not take. Its keeper then leaves, and that budget comes in its place.
func (s story) strandPhoto() *sim.Call {
	s.walk(harbour, colleague)
	s.RunFor(time.Minute)
	photo := s.putLarge(otherPhoto(2*smallBudget), time.Minute)
	s.Within(time.Minute, "a part has crossed", func() bool { return s.chunkBytes(backup) > smallBudget/2 })
	s.Place(colleague, beside(camp, colleague))
	s.walk(harbour, backup)
	return photo
}

func TestAWriteThatHasLostItsKeeperHoldsUpNoEditThatFits(t *testing.T) { // bug 1234
	t.Parallel()
	for name, faults := range map[string][]scenario.FaultKind{"running": nil, "restarted": {scenario.Kill, scenario.Start}} {
		t.Run(name, func(t *testing.T) {
			s := besideSmallBudget(t, noise.Bytes(smallBudget/4))
			photo := s.strandPhoto()
			s.Play(owner, faults...)
			note := s.Edit(owner, largeItem)
			note.WriteRequest.Wait = 2 * time.Minute
			s.Expect(note, record.Saved)
			s.Play(owner, faults...)
			s.walk(camp, backup)
			s.Expect(s.Repeat(photo), record.Unconfirmed)
			s.RunFor(11 * time.Minute)
			if s.expectToRead(note, owner, backup, colleague); s.chunkBytes(owner) > 0 || len(s.Status(owner).Risks) > 0 {
				t.Errorf("the owner keeps %d bytes of the photos, and reports %q", s.chunkBytes(owner), s.Status(owner).Risks)
			}
			if read := s.Get(backup, largeItem).ReadResult; read.Conflict || read.Displaced != 0 {
				t.Error("readers are told of another version")
			}
			s.End()
		})
	}
}

func TestAQueuedEditIsTriedOnceAWriteWithoutAKeeperMakesWay(t *testing.T) {
	s := besideSmallBudget(t, noise.Bytes(smallBudget/4))
	s.strandPhoto()
	note := s.Edit(owner, largeItem)
	note.Queue = true
	s.Within(3*time.Minute, "the edit is saved", func() bool { return note.Dequeued.Version != 0 })
	s.walk(camp, backup)
	s.RunFor(11 * time.Minute)
	s.expectToRead(note, owner, backup, colleague)
	s.End()
}

func TestAQueuedWriteIsTriedOnceItMayPassASignedOne(t *testing.T) { // bug 1334
	t.Parallel()
	strand := func(t *testing.T) (story, *sim.Call) {
		s := besideSmallBudget(t, noise.Bytes(smallBudget/4))
		s.walk(harbour, colleague)
		s.RunFor(time.Minute)
		photo := s.putLarge(otherPhoto(2*smallBudget), time.Minute)
		s.Within(time.Minute, "a part has crossed", func() bool { return s.chunkBytes(backup) > smallBudget/2 })
		s.walk(harbour, backup)
		return s, photo
	}
	t.Run("an edit, after a refusal", func(t *testing.T) {
		s, photo := strand(t)
		s.Expect(photo, record.Unconfirmed)
		note := s.Edit(owner, largeItem)
		note.Queue = true
		s.Expect(note, record.Unconfirmed)
		s.walk(camp, colleague)
		s.walk(camp, backup)
		s.RunFor(time.Minute)
		s.expectToRead(note, owner, backup, colleague)
		s.End()
	})
	t.Run("a deletion, after the client has left", func(t *testing.T) {
		s, photo := strand(t)
		deletion := s.Delete(owner, owner, largeItem)
		deletion.Queue = true
		s.Expect(deletion, record.Unconfirmed)
		s.Expect(photo, record.Unconfirmed)
		s.walk(camp, backup)
		s.RunFor(time.Minute)
		s.Expect(s.Read(backup, backup, largeItem), record.Deleted)
		s.End()
	})
}

func TestALargeReadOnAFullCardSaysSoWithoutItsWholeWait(t *testing.T) { // bug 1374
	s := largeBeyondLink(t, 1_000_000, noise.Bytes(700_000))
	s.Play(eastVan, scenario.DiskFull)
	s.RunFor(5 * time.Second)
	began := s.Now()
	if s.Expect(s.readLarge(eastVan, time.Minute), record.NoRoom); s.Now() > began+10*time.Second {
		t.Errorf("it waited %v", s.Now()-began)
	}
	s.Close()
}
