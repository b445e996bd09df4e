package air

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
)

// talkAll has a device say all that it may of a topic, while its neighbours' talk takes a share of the channel. It returns the device's share.
func talkAll(neighbours int, others float64, topic wire.Topic) float64 {
	const settle, length, bytes = 10 * time.Second, 20 * time.Minute, 100
	s, spent := New(0, 1, rate, false, seeded(1)), time.Duration(0)
	s.Measure(rate, neighbours)
	for now := time.Duration(0); now < settle+length; now += tick {
		if s.HeardTalk(now, time.Duration(others*float64(tick)), 0, false); now >= settle && s.MaySayAt(now, topic) == now {
			s.Said(now, topic, 1, bytes)
			spent += wire.Airtime(bytes, rate)
		}
	}
	return float64(spent) / float64(length)
}

func TestInAJamEachTopicKeepsToItsShareHoweverManySpeak(t *testing.T) {
	for _, neighbours := range []int{50, 200, 600} {
		for topic := range wire.Topics {
			if all := talkAll(neighbours, 0.5, topic) * float64(neighbours+1); all > shares[topic] || all < shares[topic]/3 {
				t.Errorf("%d devices would take %.4f of the air for topic %d", neighbours+1, all, topic)
			}
		}
	}
}

func TestTalkIsFreeAmongFewAndInAQuietCrowd(t *testing.T) {
	free := talkAll(0, 0, wire.OfRelays)
	if few, quiet := talkAll(15, 0.9, wire.OfRelays), talkAll(600, 0.15, wire.OfRelays); few != free || quiet != free {
		t.Errorf("a device alone gets %.4f of the air, but %.4f in a crew that talks much, and %.4f in a quiet crowd", free, few, quiet)
	}
}

func TestAJamIsOverSoonAfterItsTalk(t *testing.T) {
	s, now := New(0, 1, rate, false, seeded(1)), time.Duration(0)
	s.Measure(rate, 300)
	for ; now < time.Minute; now += tick {
		s.HeardTalk(now, tick/4, 2, false)
	}
	s.Said(now, wire.OfRelays, 10, 10_000)
	quietFrom := now
	for at := s.MaySayAt(now, wire.OfRelays); at > now; at = s.MaySayAt(now, wire.OfRelays) {
		now = at
	}
	if waited := now - quietFrom; waited < time.Second || waited > 6*time.Second {
		t.Errorf("a device that was deep in debt waited %v on quiet air", waited)
	}
}

// Bug 3322.
func TestNoAnswersKeepADeviceFromItsChallengesInAJam(t *testing.T) {
	s, turns := New(0, 1, rate, false, seeded(1)), 0
	s.Measure(rate, 55)
	for now := tick; now < 5*time.Minute; now += tick {
		if s.HeardTalk(now, tick/2, 0, false); now > time.Minute && s.MaySayAt(now, wire.OfChallenges) == now {
			turns++
		}
		s.SaidOrAnswered(now, wire.OfChallenges, 2, 100)
	}
	if turns < 8 || turns > 40 {
		t.Errorf("it had %d turns in four minutes", turns)
	}
}
