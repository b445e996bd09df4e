package presence

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
)

// sent returns the packed messages that send puts in an outbox.
func sent(send func(*wire.Outbox)) (packed []byte) {
	out := wire.Outbox{Emit: func(messages []byte, _ wire.Kind) { packed = append(packed, messages...) }}
	send(&out)
	out.Flush()
	return packed
}

// peer is a table with the frames that its device sends.
type peer struct {
	*Table
	*sender
}

type frame struct {
	wire.Header
	packed []byte
}

func newPeer(name string) peer {
	table := newTable(name, 1)
	return peer{table, start(table.self, 1)}
}

func (p peer) send(now time.Duration, packed []byte) frame {
	f := frame{p.frame(now), packed}
	p.Witness(now, f.Header)
	return f
}

func (p peer) prove(now time.Duration) frame { return p.send(now, sent(p.Prove)) }

func (p peer) challenge(now time.Duration) frame {
	return p.send(now, sent(func(out *wire.Outbox) { p.Challenge(now, 0, out) }))
}

func (p peer) hear(now time.Duration, f frame) (answer []byte, freed []Held) {
	answer = sent(func(out *wire.Outbox) {
		for _, payload := range wire.Messages(f.packed) {
			r := wire.NewReader(payload)
			freed = append(freed, p.HearProof(now, f.Header, true, &r, out)...)
		}
	})
	return answer, freed
}

func TestHeldMessagesAreFreedByTheirSendersAnswer(t *testing.T) {
	a, b, c := newPeer("ada"), newPeer("ben"), newPeer("cleo")
	a.Hold(time.Second, start(ben, 1).frame(time.Second), []byte("news"))
	a.challenge(time.Second) // is lost
	const now = 2 * time.Second
	challenge := a.challenge(now)
	if answer, _ := c.hear(now, challenge); len(answer) > 0 {
		t.Error("a bystander answered")
	}
	if _, freed := a.hear(now, c.prove(now)); len(freed) > 0 || a.Proven(ben) {
		t.Error("another device's proof counted")
	}
	answer, _ := b.hear(now, challenge)
	_, freed := a.hear(now, b.send(now, answer))
	if !a.Proven(ben) || len(freed) != 1 || string(freed[0].Payload) != "news" || freed[0].At != time.Second {
		t.Errorf("proven is %v, and %+v was freed", a.Proven(ben), freed)
	}
	if len(a.challenge(now+time.Second).packed) > 0 {
		t.Error("it goes on challenging")
	}
	if meet(a.Table, time.Minute, start(ben, 2)); a.Proven(ben) {
		t.Error("the proof outlasted its session")
	}
}

func TestAMessageHeldDuringABacklogKeepsItsTrueTime(t *testing.T) {
	a, b := newPeer("ada"), newPeer("ben")
	const now = time.Minute
	a.Judge(now, b.sender.frame(now-3*time.Second))
	for sent := now - 3*time.Second; sent < now; sent += time.Second / 2 { // the sender's queue drains
		if h := b.sender.frame(sent); a.Judge(now, h) == Live && sent == now-3*time.Second {
			a.Hold(now, h, []byte("news"))
		}
	}
	b.hear(now, a.prove(now))
	proof := b.prove(now)
	a.Judge(now, proof.Header)
	if _, freed := a.hear(now, proof); len(freed) != 1 || (now-freed[0].At-3*time.Second).Abs() > wire.StampUnit {
		t.Errorf("a message sent 3 s before %v was freed as %+v", now, freed)
	}
}

func TestNamingAProvenDevicesFrameIsProofToo(t *testing.T) {
	for _, cleoIsProven := range []bool{true, false} {
		a, b, c := newPeer("ada"), newPeer("ben"), newPeer("cleo")
		if cleoIsProven {
			c.hear(0, a.prove(0))
			a.hear(0, c.prove(0))
		}
		heardByBoth := c.prove(time.Minute)
		a.hear(time.Minute, heardByBoth)
		b.hear(time.Minute, heardByBoth)
		if a.hear(time.Minute, b.prove(time.Minute)); a.Proven(ben) != cleoIsProven {
			t.Errorf("cleo proven: %v, but ben proven: %v", cleoIsProven, a.Proven(ben))
		}
	}
}

func TestARecordingCannotProveItself(t *testing.T) {
	a, b, c := newPeer("ada"), newPeer("ben"), newPeer("cleo")
	b.hear(0, a.prove(0))
	first := b.prove(0)
	c.hear(0, first)
	recording := []frame{first, c.prove(0), newPeer("ben").prove(0)}

	a.Hold(time.Minute, start(ben, 1).frame(time.Minute), []byte("old news"))
	a.challenge(time.Minute)
	for _, f := range recording {
		if _, freed := a.hear(time.Minute, f); len(freed) > 0 || a.Proven(f.From) {
			t.Errorf("the recorded frame %+v counted", f)
		}
	}
}

func TestHeldMessagesAreBounded(t *testing.T) {
	a, b := newPeer("ada"), newPeer("ben")
	for range 10 * maxHeld {
		a.Hold(0, start(ben, 1).frame(0), []byte("news"))
	}
	answer, _ := b.hear(0, a.challenge(0))
	if _, freed := a.hear(0, b.send(0, answer)); len(freed) != maxHeld {
		t.Errorf("%d messages were held", len(freed))
	}
}

func TestATwinIsToldFromARecordingOfIt(t *testing.T) {
	hear := func(table *Table, now time.Duration, packed []byte) []byte {
		return sent(func(out *wire.Outbox) { table.HearOwnName(now, wire.Header{}, packed, out) })
	}
	original, twin := newTable("ada", 1), newTable("ada", 2)
	var recording [][]byte
	var reply []byte
	for range 2 {
		said := hear(twin, 0, reply)
		recording, reply = append(recording, slices.Clone(said)), hear(original, 0, said)
	}
	if !original.HasTwin(0) || !twin.HasTwin(0) {
		t.Fatal("two live devices with one name did not both notice")
	}
	if original.HasTwin(time.Minute) {
		t.Error("a twin that has gone is still reported")
	}
	for _, said := range recording {
		if hear(original, time.Minute, said); original.HasTwin(time.Minute) {
			t.Error("a recording passed for a twin")
		}
	}
}

func TestAChallengeIsRepeatedUntilItsNewsIsTooOld(t *testing.T) {
	a, frames := newTable("ada", 1), 0
	out := wire.Outbox{Emit: func([]byte, wire.Kind) { frames++ }}
	a.Hold(0, start(ben, 1).frame(0), []byte("news"))
	for now := time.Duration(0); now != wire.Never; out.Flush() {
		now = a.Challenge(now, 0, &out)
	}
	if want := int(holdFor/rechallengeAfter) + 1; frames != want {
		t.Errorf("%d challenges were sent, want %d", frames, want)
	}
}

func TestARecordingOfAnEarlierSessionDoesNotDrownAProvenOne(t *testing.T) {
	a, live, recording := newPeer("ada"), newPeer("ben"), start(ben, 7)
	meet(a.Table, time.Second, live.sender)
	live.hear(time.Second, a.prove(time.Second))
	a.hear(time.Second, live.prove(time.Second))
	believed := 0
	for now := 2 * time.Second; now < quietFor; now += time.Second {
		for range 3 {
			if a.Judge(now, recording.frame(now)) == Live {
				believed++
			}
		}
		if a.Judge(now, live.frame(now)) != Live || !a.Proven(ben) {
			t.Fatalf("at %v the live stream has lost its place or its proof", now)
		}
	}
	if believed > 2 {
		t.Errorf("%d frames of the recording passed for live", believed)
	}
}
