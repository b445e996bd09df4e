package wire

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var key = [32]byte{1, 2, 3}

func open(key [32]byte, frame []byte) (Header, []byte, bool) {
	return NewCipher(key, 99, 0).Open(new([MaxFrameBytes]byte), frame)
}

func TestAFrameSaysWhoSentItAndWhen(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := NewCipher(key, 7, rapid.Uint64().Draw(t, "random"))
		now := time.Duration(rapid.Int64Min(0).Draw(t, "now"))
		messages := rapid.SliceOfN(rapid.Byte(), 0, MaxFrameBytes-frameOverhead).Filter(func(messages []byte) bool {
			_, forLobby := loneRevocation(messages)
			return !forLobby
		}).Draw(t, "messages")
		first, got, ok := open(key, c.Seal(now, messages))
		if !ok || !bytes.Equal(got, messages) || first.From != 7 || first.Stamp != (now%StampPeriod).Truncate(StampUnit) {
			t.Fatalf("opened %v as %+v, %x", ok, first, got)
		}
		if second, _, _ := open(key, c.Seal(now, nil)); second.Counter != first.Counter+1 || second.Session() != c.Session() {
			t.Fatalf("%+v follows %+v", second, first)
		}
	})
}

func TestASessionOutlastsTheHighestStart(t *testing.T) {
	c := NewCipher(key, 7, math.MaxUint64)
	session := c.Session()
	if h, _, _ := open(key, c.Seal(0, nil)); h.Session() != session {
		t.Errorf("session %x became %x", session, h.Session())
	}
}

func TestAFrameHidesItsMessagesAndOpensOnlyUnchanged(t *testing.T) {
	secret := []byte("gas leak at gate 3")
	frame := NewCipher(key, 7, 0).Seal(time.Minute, secret)
	if bytes.Contains(frame, secret[:4]) {
		t.Error("the message can be read")
	}
	if _, _, ok := open([32]byte{4}, frame); ok {
		t.Error("another key opens it")
	}
	for bit := range 8 * len(frame) {
		changed := slices.Clone(frame)
		changed[bit/8] ^= 1 << (bit % 8)
		if _, _, ok := open(key, changed); ok {
			t.Errorf("it opens with bit %d changed", bit)
		}
		if m, ok := NewCipher(key, 99, 0).Mismatch(new([MaxFrameBytes]byte), changed); ok {
			t.Errorf("with bit %d changed it passes for format %d", bit, m.Theirs)
		}
		if _, _, ok := open(key, frame[:bit/8]); ok {
			t.Errorf("its first %d bytes open", bit/8)
		}
	}
	if _, _, ok := open(key, NewCipher(key, 7, 0).Seal(0, make([]byte, MaxFrameBytes))); ok {
		t.Error("a frame too long for the radio opens")
	}
}

func FuzzOpen(f *testing.F) {
	genuine := NewCipher(key, 7, 0).Seal(0, []byte("hello"))
	f.Add(genuine)
	f.Add(genuine[:frameOverhead])
	f.Fuzz(func(t *testing.T, frame []byte) {
		before := slices.Clone(frame)
		if _, _, ok := open(key, frame); ok != bytes.Equal(frame, genuine) || !bytes.Equal(frame, before) {
			t.Errorf("%x: opened %v, and left %x", before, ok, frame)
		}
		if _, ok := NewCipher(key, 99, 0).Mismatch(new([MaxFrameBytes]byte), frame); ok {
			t.Errorf("%x passes for another format", frame)
		}
	})
}

func FuzzMessages(f *testing.F) {
	f.Add([]byte{byte(Beacon), 2, 1, 2, byte(Piece), 0})
	f.Add([]byte{byte(Beacon), 1, 1, byte(Piece), 200})
	f.Add([]byte{byte(Beacon), 255, 255, 255, 255, 255, 255, 255, 255, 255, 1})
	f.Fuzz(func(t *testing.T, packed []byte) {
		taken := 0
		for _, payload := range Messages(packed) {
			if taken += 2 + len(payload); taken > len(packed) || len(payload) > MaxMessageBytes {
				t.Fatalf("%d bytes of messages came from %d", taken, len(packed))
			}
		}
	})
}

func TestAfterANewKeyTheOldOneOpensOnlyLoneRevocations(t *testing.T) {
	sender, thief, buf := NewCipher(key, 7, 0), NewCipher(key, 99, 0), new([MaxFrameBytes]byte)
	sender.Rekey([32]byte{4})
	list, note := []byte{byte(Revocation), 1, 'l'}, []byte{byte(Notices), 1, 'n'}
	for _, messages := range [][]byte{note, slices.Concat(list, note), slices.Concat(note, list)} {
		frame := sender.Seal(0, messages)
		_, _, opened := thief.Open(buf, frame)
		if _, inLobby := thief.lobby.decrypt(buf, frame); opened || inLobby {
			t.Errorf("the old key opens %q", messages)
		}
	}
	before := sender.Sealed()
	if from, payload, ok := thief.OpenLobby(buf, sender.Seal(0, list)); !ok || from != 7 || string(payload) != "l" {
		t.Errorf("the list opened %v, as %q from %d", ok, payload, from)
	}
	if sender.Sealed() != before {
		t.Error("neighbours would count the list's frame as lost")
	}
}
