package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/longtest"
)

// The notes are 1.5 MB with their commits, which is a few seconds of the air. What takes the time is a handshake for each.
func TestThousandsOfSmallNotesAreRepairedWithTimeToSpare(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const notes = 3000
	s := begin(t, addNotes(crew(2), notes, 200))
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(50*time.Second, "every note has a backup again", func() bool { return s.Status(backup).Backups == notes })
}

// With a sync for each body, the owner's card would need 100 s. The checker times the repairs.
func wipeAnOwnerWithSlowCards(t *testing.T, devices int) story {
	sc := addNotes(crew(devices), 400, 200)
	sc.SyncMs = 250
	s := begin(t, sc)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	return s
}

func TestRepairsGoToOtherCardsWhileOneIsBackedUp(t *testing.T) {
	t.Parallel()
	s := wipeAnOwnerWithSlowCards(t, 6)
	s.RunFor(2 * time.Minute)
	s.EndTogether()
}

func TestHundredsOfNotesAreRepairedOnOneSlowCard(t *testing.T) {
	t.Parallel()
	s := wipeAnOwnerWithSlowCards(t, 2)
	s.RunFor(2 * time.Minute)
	s.EndTogether()
}

// The owner has fetched every note long before its card has taken them.
func TestABodyThatWaitsForItsCardIsNoSecondHolder(t *testing.T) {
	t.Parallel()
	s := wipeAnOwnerWithSlowCards(t, 2)
	s.RunFor(7 * time.Second)
	bodies, err := s.Inspect(owner, s.Disk(owner))
	if err != nil || len(bodies) >= len(s.Items)/2 {
		t.Fatalf("the card has taken %d notes (%v)", len(bodies), err)
	}
	if single, listed := len(s.Items)-len(bodies), s.singles(backup); listed < single {
		t.Errorf("%d notes are on one disk, and its status lists %d", single, listed)
	}
}

// singles returns how many versions a device's status lists as having no second holder.
func (s story) singles(device int) (listed int) {
	for _, risk := range s.Status(device).Risks {
		_, _ = fmt.Sscanf(risk, "Saved versions with no second holder known: %d.", &listed) // most are other risks
	}
	return listed
}
