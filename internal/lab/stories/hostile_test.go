package stories

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// enrolElsewhere returns an identity of that name in another incident.
func enrolElsewhere(t testing.TB, name string) *identity.Identity {
	random := rand.NewChaCha8([32]byte{1})
	incident, err := identity.NewIncident("another", random)
	if err != nil {
		t.Fatal(err)
	}
	id, err := incident.Enroll(name, random)
	if err != nil {
		t.Fatal(err)
	}
	return id
}

// restartAs gives a device an empty disk and an identity that the story has made.
func (s story) restartAs(device int, id *identity.Identity) {
	s.Identities[device] = id
	s.become(device, device)
	s.RunFor(10 * time.Second)
}

// expectUntouched checks that devices know and serve an item just as it was saved.
func (s story) expectUntouched(write *sim.Call, devices ...int) {
	s.T.Helper()
	s.expectToRead(write, devices...)
	for _, device := range devices {
		if known, held := s.knows(device, int(write.Item)), s.Holds(device, int(write.Item)); known != write.Version || slices.Max(held) != write.Version {
			s.T.Errorf("device %d knows of version %d and holds %v, where %d was saved", device, known, held, write.Version)
		}
	}
}

func TestADeviceWithoutTheIncidentsKeyLearnsAndChangesNothing(t *testing.T) {
	t.Parallel()
	const outsider = newcomer
	s := begin(t, crew(4, 5000))
	s.restartAs(outsider, enrolElsewhere(t, s.Owner(note)))

	// It records all that is sent. Nothing in that can be read.
	var recorded [][]byte
	s.OnSend = func(_ int, frame core.Frame) { recorded = append(recorded, frame.Bytes) }
	const secret = "three people under the stairs"
	write := s.Write(owner, owner, note, 5000)
	copy(write.WriteRequest.Body, secret)
	write.Digest = record.DigestOf(write.WriteRequest.Body)
	s.Expect(write, record.Saved)
	s.RunFor(time.Minute)
	s.expectToRead(write, colleague)
	for _, text := range []string{secret, s.Items[note].Name, s.Owner(note)} {
		if bytes.Contains(slices.Concat(recorded...), []byte(text)) {
			t.Errorf("%q went over the air in the clear", text)
		}
	}
	if status := s.Status(outsider); status.Items > 0 || len(status.Neighbours) > 0 || status.Counters["frames_foreign"] == 0 {
		t.Errorf("the outsider's status is %+v", status)
	}

	// It writes under the owner's name, and plays its recording back with a bit changed in each frame.
	s.Expect(s.Edit(outsider, note), record.NotSaved)
	s.Play(outsider, scenario.Kill)
	s.RunFor(time.Second)
	refused, random := s.Status(backup).Counters["frames_foreign"], rand.New(rand.NewPCG(1, 1))
	for _, frame := range recorded {
		frame = slices.Clone(frame)
		frame[random.IntN(len(frame))] ^= 1 << random.IntN(8)
		s.Overhear(backup, frame)
		refused++
	}
	s.Step()
	if got := s.Status(backup).Counters["frames_foreign"]; got != refused {
		t.Errorf("%d frames were refused, of %d", got, refused)
	}
	s.expectUntouched(write, owner, backup, colleague)
}

// impersonate returns an enrolled device's identity, with another's name in place of its own.
func impersonate(id, victim *identity.Identity) *identity.Identity {
	forged := *id
	forged.Device, forged.DeviceID = victim.Device, victim.DeviceID
	return &forged
}

func TestADeviceWithTheKeyCannotWriteAnothersItem(t *testing.T) {
	t.Parallel()
	const forger = newcomer
	for name, forge := range map[string]func(s story) *identity.Identity{
		"with its own signing key": func(s story) *identity.Identity { return impersonate(s.Identities[forger], s.Identities[owner]) },
		"with a key that it certified itself": func(s story) *identity.Identity {
			id := enrolElsewhere(s.T, s.Owner(note))
			id.RadioKey = s.Identities[forger].RadioKey
			return id
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(4, 5000))
			write := s.Save(owner, note)
			s.Play(owner, scenario.Kill)
			s.RunFor(time.Minute)
			s.restartAs(forger, forge(s))

			s.Expect(s.Edit(forger, note), record.Unconfirmed)
			s.RunFor(time.Minute)
			if s.Counters()["versions_refused"] == 0 {
				t.Error("the forgery never reached another device")
			}
			s.Play(forger, scenario.Kill)
			s.expectUntouched(write, backup, colleague)
		})
	}
}

// A deletion has no body to fetch, so its commit travels in the news.
func TestADeviceWithTheKeyCannotDeleteAnothersItem(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	write, v := s.Save(owner, note), s.newSpeaker()
	s.Play(owner, scenario.Kill)
	announceDeletion := func(signer *identity.Identity) {
		const deletionForm = 2
		var notice wire.Writer
		notice.Uint(1 + deletionForm)
		notice.Bytes(signer.Seal(item.Commit{Name: s.Items[note].Name, Version: item.Version(write.Version + 1), Type: district.ContentType, Deleted: true}, nil).Bytes)
		notice.Age(0, time.Second)
		v.say(wire.Notices, notice)
		s.RunFor(5 * time.Second)
	}
	announceDeletion(impersonate(s.Identities[newcomer], s.Identities[owner]))
	announceDeletion(enrolElsewhere(t, s.Owner(note)))
	s.expectUntouched(write, backup, colleague)

	// The same notice works with the owner's signature, so nothing else was wrong with it.
	for _, rule := range []string{"whole/never-written", "true-holdings/not-on-disk", "survives/needless-conflict"} {
		s.MayBreak(rule, "a deletion that is forged with the owner's key has no write, no body and no parent").AtLeast(1)
	}
	announceDeletion(s.Identities[owner])
	s.Expect(s.Read(colleague, colleague, note), record.Deleted)
}
