package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/noise"
)

// These stories lose, on every seed, a frame that the radio loses only now and then.

func (s story) hasMessage(frame medium.Delivery, kind wire.Kind, is func(payload []byte) bool) bool {
	_, messages := s.open(frame.Bytes)
	for k, payload := range wire.Messages(messages) {
		if k == kind && is(payload) {
			return true
		}
	}
	return false
}

func TestASmallReadBesideALargeOneRepeatsALostWant(t *testing.T) { // bug 651
	t.Parallel()
	s := beginUnder(t, "lru", crew(4, 1000, 5000, 5000, 5000, 5000, 5000, 5000))
	s.walk(harbour, colleague)
	s.saveLarge(noise.Bytes(4_000_000))
	s.walk(camp, colleague)
	large := s.readLarge(colleague, 2*time.Minute)
	s.RunFor(6 * time.Second)
	for it := smallItem; it < len(s.Items); it++ { // more than a device that seldom misses would read
		until, lost := s.Now()+100*time.Millisecond, false
		s.Drop = func(frame medium.Delivery, _ int) bool {
			drops := frame.From == newcomer && (!lost || s.Now() < until) && s.hasMessage(frame, wire.Wants, func([]byte) bool { return true })
			lost = lost || drops
			return drops
		}
		if s.Get(newcomer, it); !lost {
			t.Fatalf("item %d came unasked", it)
		}
	}
	if s.Drop = nil; large.Done {
		t.Fatal("the large read has ended first")
	}
	s.Expect(large, record.OK)
	s.End()
}

// saveLargeLosingReceipts saves a body while the owner misses so many of its keeper's words that it is stored.
func (s story) saveLargeLosingReceipts(most int) {
	s.T.Helper()
	s.RunFor(10 * time.Second) // in which the small item gets its third
	lost := 0
	isReceipt := func(payload []byte) bool { return holding.ReadHead(0, payload).Op == holding.OpStored }
	s.Drop = func(frame medium.Delivery, to int) bool {
		if to != owner || lost == most || !s.hasMessage(frame, wire.Custody, isReceipt) {
			return false
		}
		lost++
		return true
	}
	s.saveLarge(noise.Bytes(largeBytes))
	if pinners := s.pinners(largeBytes); lost == 0 || len(pinners) < 2 || !slices.Contains(pinners, owner) {
		s.T.Fatalf("it was saved after %d lost receipts, when %v had every chunk", lost, pinners)
	}
	s.Drop = nil
}

func TestAnOwnerThatMissesTheReceiptOfALargeWriteStillKnowsItsKeeper(t *testing.T) { // bug 652
	s := largeCrew(t, 4)
	s.saveLargeLosingReceipts(1)
	if risks := s.Status(owner).Risks; len(risks) > 0 {
		t.Errorf("when it was saved, the owner feared %q", risks)
	}
	s.End()
}

func TestALargeWriteIsSavedThoughEveryReceiptIsLost(t *testing.T) {
	s := largeCrew(t, 4)
	s.saveLargeLosingReceipts(1000)
	s.Within(holding.RepairWithin, "the owner finds its keeper", func() bool { return len(s.Status(owner).Risks) == 0 })
	s.End()
}
