package wire

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/wire/field"
)

var harmless, essential = field.List("").With(100, "later"), field.List("").With(1, "").With(field.Must|100, "later")

// Devices of different formats share nothing, and a fleet is not upgraded in one moment.
func TestTheFormatStays(t *testing.T) {
	var w Writer
	w.Message(Message{Level, []byte("state"), harmless})
	if frame := hex.EncodeToString(NewCipher(key, 7, 0).Seal(time.Minute, w)); Format != 14 || frame != "0e00000007000000000000000153e2507edfbf60417f77853308670b3e657f8f7a6ebd93542b01f4aaa67d0d" {
		t.Errorf("format %d makes the frame %s: add further fields instead", Format, frame)
	}
}

func TestFurtherFieldsCostNothingWhileThereAreNone(t *testing.T) {
	var w Writer
	if w.Message(Message{Kind: Level, Payload: []byte("x")}); !bytes.Equal(w, []byte{byte(Level), 1, 'x'}) {
		t.Errorf("the message is %q", w)
	}
}

func TestAnEntryIsReadPastItsFurtherFieldsUnlessTheyMustBeUnderstood(t *testing.T) {
	for fields, want := range map[field.List]struct{ ok, tooNew bool }{"": {true, false}, harmless: {true, false}, essential: {false, true}, harmless[:4]: {false, false}} {
		var w Writer
		w.Further(fields)
		w.Byte(7)
		r := NewReader(w)
		got, next := r.Further(), r.Byte()
		if r.OK() != want.ok || r.TooNew() != want.tooNew || want.ok != (got == fields && next == 7) {
			t.Errorf("%q: got %q and %d, OK %v, too new %v", fields, got, next, r.OK(), r.TooNew())
		}
	}
}

func TestOnlyTheMessageThatIsTooNewIsLeftOut(t *testing.T) {
	var taken []Kind
	out := Outbox{Emit: func(packed []byte, _ Kind) {
		for kind := range Messages(packed) {
			taken = append(taken, kind)
		}
	}}
	out.AddWith(Beacon, nil, harmless)
	out.AddWith(Level, nil, essential)
	out.Add(field.Must|100, nil)
	out.Add(Proof, nil)
	if out.Flush(); !slices.Equal(taken, []Kind{Beacon, Proof}) {
		t.Errorf("took %v", taken)
	}
}

func TestFurtherFieldsStayInTheFrameOfTheirMessage(t *testing.T) {
	for first := range MaxMessageBytes {
		var got []field.List
		out := Outbox{Emit: func(packed []byte, _ Kind) {
			if len(packed)+frameOverhead > MaxFrameBytes {
				t.Fatalf("after %d bytes, a frame is too long", first)
			}
			for m := range AllMessages(packed) {
				got = append(got, m.Fields)
			}
		}}
		out.Add(Beacon, make([]byte, first))
		out.AddWith(Level, make([]byte, 200), harmless)
		if out.Flush(); !slices.Equal(got, []field.List{"", harmless}) {
			t.Fatalf("after %d bytes: %q", first, got)
		}
	}
}

func TestARevocationWithFurtherFieldsMeetsInTheLobby(t *testing.T) {
	var w Writer
	w.Message(Message{Revocation, []byte("l"), harmless})
	if _, payload, ok := NewCipher(key, 99, 0).OpenLobby(new([MaxFrameBytes]byte), NewCipher(key, 7, 0).Seal(0, w)); !ok || string(payload) != "l" {
		t.Errorf("it opened %v, as %q", ok, payload)
	}
}

func FuzzFurther(f *testing.F) {
	for _, fields := range []field.List{"", harmless, essential, harmless[:3]} {
		var w Writer
		w.Message(Message{Level, []byte("state"), fields})
		f.Add([]byte(w))
	}
	f.Add([]byte{0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, packed []byte) {
		r := NewReader(packed)
		if fields := r.Further(); !fields.Whole() || !fields.Understood() || r.TooNew() && (r.OK() || r.More()) {
			t.Fatalf("took %q", fields)
		}
		for m := range AllMessages(packed) {
			if m.Kind == 0 {
				continue // no sender has it
			}
			var w Writer
			w.Message(m)
			r := NewReader(w)
			if again := r.Message(MaxMessageBytes); !r.OK() || r.More() || again.Kind != m.Kind || again.Fields != m.Fields || !bytes.Equal(again.Payload, m.Payload) {
				t.Fatalf("%+v came back as %+v", m, again)
			}
		}
	})
}
