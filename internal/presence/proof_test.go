package presence

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// sent returns the packed messages that send puts in an outbox.
func sent(send func(*wire.Outbox)) (packed []byte) {
	out := wire.Outbox{Emit: func(messages []byte, _ wire.Kind) { packed = append(packed, messages...) }}
	send(&out)
	out.Flush()
	return packed
}

func hold(t *Table, now time.Duration, payload string) (challenge []byte) {
	return sent(func(out *wire.Outbox) { t.Hold(now, ben, []byte(payload), out) })
}

func hearProofs(t *Table, now time.Duration, from item.DeviceID, packed []byte) (answer []byte, freed []Held) {
	answer = sent(func(out *wire.Outbox) {
		for _, payload := range wire.Messages(packed) {
			r := wire.NewReader(payload)
			freed = append(freed, t.HearProof(now, from, true, &r, out)...)
		}
	})
	return answer, freed
}

func TestHeldMessagesAreFreedByTheirSendersAnswer(t *testing.T) {
	a, b := newTable("ada", 1), newTable("ben", 1)
	challenge := hold(a, time.Second, "news")
	if answer, _ := hearProofs(newTable("cleo", 1), time.Second, ada, challenge); len(answer) > 0 {
		t.Error("a bystander answered")
	}
	response, _ := hearProofs(b, time.Second, ada, challenge)
	if _, freed := hearProofs(a, time.Second, cleo, response); len(freed) > 0 || a.Proven(ben) || a.Proven(cleo) {
		t.Error("another device's answer counted")
	}
	_, freed := hearProofs(a, 1100*time.Millisecond, ben, response)
	if !a.Proven(ben) || len(freed) != 1 || string(freed[0].Payload) != "news" || freed[0].At != time.Second {
		t.Errorf("proven is %v, and %+v was freed", a.Proven(ben), freed)
	}
	if meet(a, time.Minute, start(ben, 2)); a.Proven(ben) {
		t.Error("the proof outlasted its session")
	}
}

func TestARecordingCannotProveItself(t *testing.T) {
	a := newTable("ada", 1)
	recorded, _ := hearProofs(newTable("ben", 1), 0, ada, hold(a, 0, "news"))
	if _, freed := hearProofs(a, time.Minute, ben, recorded); len(freed) > 0 || a.Proven(ben) {
		t.Error("a late answer counted")
	}
	hold(a, time.Hour, "old news")
	if _, freed := hearProofs(a, time.Hour, ben, recorded); len(freed) > 0 || a.Proven(ben) {
		t.Error("the answer to an earlier challenge counted")
	}
}

func TestHeldMessagesAreBounded(t *testing.T) {
	a := newTable("ada", 1)
	challenge := hold(a, 0, "news")
	for range 10 * maxHeld {
		hold(a, 0, "more")
	}
	response, _ := hearProofs(newTable("ben", 1), 0, ada, challenge)
	if _, freed := hearProofs(a, 0, ben, response); len(freed) != maxHeld {
		t.Errorf("%d messages were held", len(freed))
	}
}

func TestATwinIsToldFromARecordingOfIt(t *testing.T) {
	hear := func(table *Table, now time.Duration, packed []byte) []byte {
		return sent(func(out *wire.Outbox) { table.HearOwnName(now, packed, out) })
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
	a.Hold(0, ben, []byte("news"), &out)
	for now := time.Duration(0); now != wire.Never; out.Flush() {
		now = a.Rechallenge(now, &out)
	}
	if want := int(maxLag/rechallengeAfter) + 1; frames != want {
		t.Errorf("%d challenges were sent, want %d", frames, want)
	}
}

func TestARecordingOfAnEarlierSessionDoesNotDrownAProvenOne(t *testing.T) {
	a, live, recording := newTable("ada", 1), start(ben, 2), start(ben, 1)
	meet(a, time.Second, live)
	response, _ := hearProofs(newTable("ben", 2), time.Second, ada, hold(a, time.Second, "news"))
	hearProofs(a, time.Second, ben, response)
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
