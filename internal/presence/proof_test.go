package presence

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// speaker makes the headers of one session of the device "far".
type speaker struct{ counter uint64 }

var far = item.IDOf("far")

func (s *speaker) frame(now time.Duration) wire.Header {
	s.counter++
	return wire.Header{From: far, Counter: s.counter, Stamp: now % wire.StampPeriod}
}

// relay gives one table the proof messages that another has sent, and returns what they free.
func relay(now time.Duration, from, to *Table, sent, replies *wire.Outbox) (freed []Held) {
	sent.Emit = func(messages []byte, _ wire.Kind) {
		for _, payload := range wire.Messages(messages) {
			r := wire.NewReader(payload)
			freed = append(freed, to.HearProof(now, from.self, true, &r, replies)...)
		}
	}
	sent.Flush()
	return freed
}

// prove has near hear a session of far and challenge it, with an answer after a delay.
func prove(near *Table, s *speaker, delay time.Duration) []Held {
	var challenges, responses wire.Outbox
	other := New("far", 1, rand.New(rand.NewPCG(2, 2)))
	near.Judge(0, s.frame(0))
	near.Judge(0, s.frame(0))
	near.Hold(0, far, []byte("news"), &challenges)
	relay(0, near, other, &challenges, &responses)
	return relay(delay, other, near, &responses, &challenges)
}

func TestOnlyAPromptAnswerFreesHeldNews(t *testing.T) {
	for delay, want := range map[time.Duration]bool{40 * time.Millisecond: true, 2 * maxLag: false} {
		near := New("near", 1, rand.New(rand.NewPCG(1, 1)))
		freed := prove(near, &speaker{1 << 32}, delay)
		got := slices.ContainsFunc(freed, func(h Held) bool { return string(h.Payload) == "news" })
		if got != want || near.Proven(far) != want {
			t.Errorf("after %v: freed %v, proven %v", delay, got, near.Proven(far))
		}
	}
}

// The seeded search found a recording that took the live stream's place, and its proof, again and again.
func TestARecordingOfAnEarlierSessionDoesNotDrownAProvenOne(t *testing.T) {
	near := New("near", 1, rand.New(rand.NewPCG(1, 1)))
	live, recording := &speaker{2 << 32}, &speaker{1 << 32}
	prove(near, live, 0)
	believed := 0
	for now := time.Second; now < quietFor; now += time.Second {
		for range 3 {
			if near.Judge(now, recording.frame(now)) == Live {
				believed++
			}
		}
		if near.Judge(now, live.frame(now)) != Live || !near.Proven(far) {
			t.Fatalf("at %v the live stream has lost its place or its proof", now)
		}
	}
	if believed > 2 {
		t.Errorf("%d frames of the recording passed for live", believed)
	}
}
