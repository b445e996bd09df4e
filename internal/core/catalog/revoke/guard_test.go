package revoke

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// lobby carries every message to every other guard, and keeps them all.
type lobby struct {
	*identity.Incident
	random *rand.ChaCha8
	guards []*Guard
	now    time.Duration
	said   []said
	heard  int
}

type said struct {
	from    item.DeviceID
	message []byte
}

func newLobby() *lobby {
	random := rand.NewChaCha8([32]byte{})
	return &lobby{Incident: must(identity.NewIncident("flood", random)), random: random}
}

func (l *lobby) enrol(name string) *identity.Identity { return must(l.Enroll(name, l.random)) }

func (l *lobby) join(id *identity.Identity) *Guard { return l.joinOn(fake.NewPool().NewDisk(0), id) }

func (l *lobby) joinOn(folder *fake.Disk, id *identity.Identity) *Guard {
	out := &wire.Outbox{Emit: func(messages []byte, _ wire.Kind) {
		for _, message := range wire.Messages(messages) {
			l.said = append(l.said, said{id.DeviceID, bytes.Clone(message)})
		}
	}}
	g := New(Config{
		Identity: id, Store: must(store.Open(folder, id, time.Unix(0, 0), 1)), Cipher: wire.NewCipher(id.RadioKey, id.DeviceID, 0),
		Out: out, Rand: rand.New(l.random), Neighbours: func() int { return len(l.guards) - 1 },
	}, l.now)
	l.guards = append(l.guards, g)
	return g
}

func (l *lobby) runFor(d time.Duration) {
	for end := l.now + d; l.now < end; l.now += 20 * time.Millisecond {
		for _, g := range l.guards {
			g.Step(l.now)
		}
		for ; l.heard < len(l.said); l.heard++ {
			for _, g := range l.guards {
				if s := l.said[l.heard]; s.from != g.Identity.DeviceID {
					g.Hear(l.now, s.from, s.message)
				}
			}
		}
	}
}

func (l *lobby) count(op byte) (n int) {
	for _, s := range l.said {
		if s.message[0] == op {
			n++
		}
	}
	return n
}

func offerOf(r identity.Revocation) []byte { return append([]byte{opOffer}, r.Bytes...) }

func TestTheKeyGoesOnlyToEnrolledKeysThatAreNotRevoked(t *testing.T) {
	l := newLobby()
	thief, sound, holder := l.enrol("ada"), l.enrol("bo"), l.join(l.enrol("cy"))
	revocation := must(l.Revoke("ada"))
	must(0, holder.Take(0, revocation))
	renamed := *thief
	renamed.Device = sound.Device
	request := func(id *identity.Identity) []byte {
		w := addressed(opRequest, holder.Identity.DeviceID)
		id.Vouch(&w, holder.exchangeKey().PublicKey().Bytes())
		return w
	}
	const exchangeKeyAt = 1 + 4 + 1
	diverted := request(sound)
	copy(diverted[exchangeKeyAt:][:32], request(thief)[exchangeKeyAt:])
	stranger := must(must(identity.NewIncident("flood", l.random)).Enroll("bo", l.random))
	for what, message := range map[string][]byte{
		"a revoked key": request(thief), "a revoked key under another name": request(&renamed),
		"another incident's key": request(stranger), "a sound device's request with the thief's exchange key": diverted,
	} {
		if holder.Hear(0, sound.DeviceID, message); l.count(opGrant) > 0 {
			t.Fatalf("%s was granted", what)
		}
	}

	asker := l.join(sound)
	if l.runFor(time.Second); asker.held.RadioKey != revocation.RadioKey {
		t.Error("the sound device lacks the key")
	}
	if slices.ContainsFunc(l.said, func(s said) bool { return bytes.Contains(s.message, revocation.RadioKey[:8]) }) {
		t.Error("the key went through the lobby in the clear")
	}
}

func TestAListWithoutItsKeyCutsNobodyOff(t *testing.T) {
	l := newLobby()
	asker, holder := l.join(l.enrol("bo")), l.enrol("cy")
	earlier, revocation := must(l.Revoke("di")), must(l.Revoke("ada"))
	thief := item.IDOf("ada")
	asker.Hear(l.now, thief, offerOf(revocation))
	wrongKey := addressed(opGrant, asker.Identity.DeviceID)
	wrongKey.Bytes(asker.exchangeKey().PublicKey().Bytes())
	asker.Hear(l.now, thief, append(wrongKey, make([]byte, 32)...))
	if l.runFor(time.Second); asker.held.Bytes != nil || len(asker.Risks(l.now)) != 1 {
		t.Fatalf("it holds %v, and reports %q", asker.held.Revoked, asker.Risks(l.now))
	}

	// A holder answers although the thief always has the last word, with this list and an earlier one.
	must(0, l.join(holder).Take(l.now, revocation))
	for range 250 {
		l.runFor(20 * time.Millisecond)
		asker.Hear(l.now, thief, offerOf(revocation))
		asker.Hear(l.now, thief, offerOf(earlier))
	}
	if asker.held.RadioKey != revocation.RadioKey {
		t.Error("the thief has kept it from the key")
	}
}

func TestRivalListsAreReportedAndOneThatHasBothMendsThem(t *testing.T) {
	l, copied := newLobby(), newLobby()
	bo, cy := l.join(l.enrol("bo")), l.join(l.enrol("cy"))
	must(0, bo.Take(0, must(l.Revoke("ada"))))
	must(0, cy.Take(0, must(copied.Revoke("di"))))
	l.runFor(time.Second)
	if risks := bo.Risks(l.now); !slices.Equal(bo.List().Devices(), []string{"ada"}) || len(risks) != 1 || !strings.Contains(risks[0], "di, ada") {
		t.Errorf("bo has %v, and reports %q", bo.List().Revoked, risks)
	}
	must(0, bo.Take(l.now, must(l.Revoke("di"))))
	if l.runFor(time.Second); cy.held.RadioKey != bo.held.RadioKey || len(cy.Risks(l.now)) > 0 {
		t.Errorf("cy has %v, and reports %q", cy.List().Revoked, cy.Risks(l.now))
	}
}

func TestStrangersCostFewOffersAndQuietCostsNone(t *testing.T) {
	l := newLobby()
	must(l.Revoke("ada"))
	for name := range 16 {
		l.join(l.enrol(string(rune('A' + name))))
	}
	const seconds = 60
	for range seconds * 10 {
		for _, g := range l.guards {
			g.HearStranger(l.now)
		}
		l.runFor(100 * time.Millisecond)
	}
	l.runFor(offerFor)
	offers := l.count(opOffer)
	if l.runFor(time.Minute); offers > 5*seconds || len(l.said) > offers {
		t.Errorf("%d offers, and %d messages in all", offers, len(l.said))
	}
}

func TestNoMessageChangesAListOrPanics(t *testing.T) {
	l := newLobby()
	asker := l.join(l.enrol("bo"))
	revocation := must(l.Revoke("ada"))
	holder := l.join(l.enrol("cy"))
	asker.Hear(0, 1, offerOf(revocation))
	rapid.Check(t, func(t *rapid.T) {
		for _, g := range l.guards {
			message := append(addressed(rapid.ByteMax(opGrant+1).Draw(t, "op"), g.Identity.DeviceID), 32)
			message = append(message, rapid.SliceOfN(rapid.Byte(), 300, 300).Draw(t, "rest")...)
			g.Hear(0, 1, message[:rapid.IntRange(0, len(message)).Draw(t, "length")])
		}
		if asker.held.Bytes != nil || holder.held.RadioKey != revocation.RadioKey || len(l.said) > 0 {
			t.Fatal("it had an effect")
		}
	})
}
