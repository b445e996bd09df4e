package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A device that has the radio key can lie about anything but a version's bytes.
// These targets feed well encrypted nonsense to whole nodes, which may then fail
// reads, but must never panic, hang, or serve what no owner wrote. For example:
//
//	go test ./internal/lab/stories -run - -fuzz FuzzMutatedFrames

// busyCrew returns a story in which the last device is two hops from the owner.
func busyCrew(t *testing.T) story {
	sc := crew(3, 300, 5000, 20_000, 300)
	sc.Items[3].Exists = false
	sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: 95}, mobility.Point{X: 190})...)
	return begin(t, sc)
}

// sendEveryKind has the crew do all that makes devices talk, and checks the bytes that reads get.
func (s story) sendEveryKind() {
	s.T.Helper()
	const far = 4
	written := map[record.Digest]bool{}
	for n := range s.Items {
		written[record.DigestOf(s.FirstBody(n))] = true
	}
	var reads []*sim.Call
	for round := range 4 {
		for n := range s.Items {
			reads = append(reads, s.Read(far, far, n), s.Read(colleague, colleague, n))
		}
		written[s.Edit(owner, round).Digest] = true
		s.RunFor(2 * time.Second)
		switch round {
		case 0:
			s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
		case 1:
			s.Delete(owner, owner, 0)
		case 2: // it misses the news of an edit, and must ask for it
			s.Play(far, scenario.Mute)
			written[s.Edit(owner, round).Digest] = true
			s.RunFor(2 * time.Second)
			s.Play(far, scenario.Unmute)
			s.RunFor(8 * time.Second)
		case 3:
			s.become(backup, owner)
		}
	}
	s.RunFor(5 * time.Second)
	for device := range s.Devices() {
		s.Status(device)
	}
	if s.Err() != nil {
		s.T.Fatal(s.Err())
	}
	for _, read := range reads {
		if !read.Done || read.Outcome == record.Down || read.Outcome == record.OK && !written[read.Digest] {
			s.T.Errorf("a read ended as %+v", read.Op)
		}
	}
}

// FuzzMessages has a stranger repeat one message of any kind and content.
func FuzzMessages(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for kind := range byte(wire.Filter + 2) {
		for _, size := range []int{0, 12, 60, wire.MaxMessageBytes} {
			payload := make([]byte, size)
			_, _ = random.Read(payload) // it never fails
			f.Add(kind, payload)
		}
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		s := busyCrew(t)
		v := s.newSpeaker()
		for range 3 {
			v.say(wire.Kind(kind), payload[:min(len(payload), wire.MaxMessageBytes)])
			s.Step()
		}
		s.sendEveryKind()
	})
}

// FuzzSums has a stranger send sums that name the crew's items, which random bytes never do.
func FuzzSums(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const ridersShift, sums = 6, 500
		s, source := busyCrew(t), rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})
		s.Expect(s.Read(colleague, colleague, 1), record.OK) // so that it has something to take out of a sum
		v, random := s.newSpeaker(), rand.New(source)
		for range sums {
			riders := random.IntN(3)
			var w wire.Writer
			w.Byte(byte(riders<<ridersShift | random.IntN(1<<ridersShift)))
			w.Fixed(random.Uint64(), 2) // the grades
			check := random.Uint64N(1 << 8)
			w.Fixed(check, 1)
			w.Fixed(uint64(s.Identities[random.IntN(s.Devices())].DeviceID), 4)
			w.Fixed(check<<24|random.Uint64N(1<<random.IntN(20)), 6) // the tag and the length
			for range 1 + riders {
				n := random.IntN(len(s.Items))
				w.Fixed(uint64(item.KeyOf(s.Owner(n), s.Items[n].Name))>>32, 4)
				w.Fixed(random.Uint64N(1<<random.IntN(9)), 1)
			}
			piece := make([]byte, random.IntN(wire.MaxMessageBytes-len(w)))
			_, _ = source.Read(piece) // it never fails
			v.say(wire.Sum, append(w, piece...))
			s.Step()
		}
		s.sendEveryKind()
	})
}

// FuzzMutatedFrames changes one in so many of the crew's own frames on its way, and encrypts it again as from its sender.
func FuzzMutatedFrames(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed, byte(seed%6))
	}
	f.Fuzz(func(t *testing.T, seed uint64, spared byte) {
		s, random := busyCrew(t), rand.New(rand.NewPCG(seed, 0))
		s.MayBreak("true-holdings/unreported-copy", "a whole copy counts as lacking chunks if changed news says that it is large")
		s.MayBreak("whole/wrong-age", "ages are not signed, so a changed one is believed")
		s.MayBreak("saved/announced-early", "changed news retires a version that has no successor")
		s.MayBreak("survives/needless-conflict", "an owner writes over a version that changed news has made up")
		s.Drop = func(frame medium.Delivery, to int) bool {
			if random.IntN(int(spared%16)+1) > 0 {
				return false
			}
			h, messages := s.open(frame.Bytes)
			forger := wire.NewCipher(s.Identities[owner].RadioKey, h.From, h.Counter-1)
			out := wire.Outbox{Emit: func(messages []byte, _ wire.Kind) { s.Overhear(to, forger.Seal(h.Stamp, messages)) }}
			for kind, payload := range wire.Messages(messages) {
				if random.IntN(2) == 0 {
					payload = mutate(random, payload)
				}
				out.Add(kind, payload)
			}
			out.Flush()
			return true
		}
		s.sendEveryKind()
	})
}

// mutate returns a payload with one small change, more often than not in its first fields.
func mutate(random *rand.Rand, payload []byte) []byte {
	if len(payload) == 0 {
		return payload
	}
	payload = slices.Clone(payload)
	at := random.IntN(len(payload))
	if random.IntN(2) == 0 {
		at %= 40
	}
	switch random.IntN(5) {
	case 0:
		payload[at] ^= 1 << random.IntN(8)
	case 1:
		payload[at] = byte(random.Uint32())
	case 2:
		extreme := []byte{0, 0x7f, 0xff}[random.IntN(3)]
		for n := range payload[at:min(at+1+random.IntN(9), len(payload))] {
			payload[at+n] = extreme
		}
	case 3:
		payload = payload[:at]
	default:
		payload = append(payload, payload[at:]...)
	}
	return payload[:min(len(payload), wire.MaxMessageBytes)]
}

func TestTheFuzzedCrewSendsEveryKindOfMessage(t *testing.T) {
	t.Parallel()
	s, sent := busyCrew(t), map[wire.Kind]bool{}
	s.OnSend = func(_ int, frame core.Frame) {
		_, messages := s.open(frame.Bytes)
		for kind := range wire.Messages(messages) {
			sent[kind] = true
		}
	}
	s.sendEveryKind()
	for kind := wire.Beacon; kind <= wire.Twin; kind++ {
		if !sent[kind] {
			t.Errorf("no message of kind %d was sent", kind)
		}
	}
}
