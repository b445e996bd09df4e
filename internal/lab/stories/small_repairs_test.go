package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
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

// Bug 1278. The simulator gives a device any processor time, so the reviews are counted too: each looks at every body.
func TestSevenThousandNotesAreRepairedInTheMinuteWithFewReviews(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const notes = 7000
	s := begin(t, addNotes(crew(2), notes, 100))
	before, began := s.Status(owner).Counters["reviews"], s.Now()
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "every note has a backup again", func() bool { return s.Status(backup).Backups == notes })
	if each := (s.Now() - began) / time.Duration(s.Status(owner).Counters["reviews"]-before); each < 250*time.Millisecond {
		t.Errorf("the owner looked at all its notes every %v", each)
	}
}

// Bug 1278. With their handshakes, these notes need about 40 s of the air.
func TestRepairsOfNotesKeepTheAirFullThoughFramesAreLost(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const notes = 12_000
	s := begin(t, addNotes(crew(2), notes, 100))
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(time.Minute)
	if back := s.Status(backup).Backups; back < notes {
		t.Errorf("after a minute, %d of %d notes have a backup again", back, notes)
	}
}

// With a sync for each body, the owner's card would need 100 s. The checker times the repairs.
func wipeAnOwnerWithSlowCards(t *testing.T, devices, syncMs int) story {
	sc := addNotes(crew(devices), 400, 200)
	sc.SyncMs = syncMs
	s := begin(t, sc)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	return s
}

func TestRepairsGoToOtherCardsWhileOneIsBackedUp(t *testing.T) {
	t.Parallel()
	s := wipeAnOwnerWithSlowCards(t, 6, 250)
	s.RunFor(2 * time.Minute)
	s.EndTogether()
}

func TestHundredsOfNotesAreRepairedOnOneSlowCard(t *testing.T) {
	t.Parallel()
	s := wipeAnOwnerWithSlowCards(t, 2, 250)
	s.RunFor(2 * time.Minute)
	s.EndTogether()
}

// Bug 286. The checker times the repairs too.
func TestHundredsOfItemsAreRepairedOnACardWithNoJournal(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{200, 8000} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			t.Parallel()
			const items = 400
			sc := addNotes(crew(2), items, bytes)
			sc.SyncMs = 250
			s := begin(t, sc)
			s.RemoveJournal(backup)
			s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
			s.Within(time.Minute, "every item has a backup again", func() bool { return s.Status(owner).Counters["backups_made"] >= items })
			s.EndTogether()
		})
	}
}

// The owner has fetched every note long before its card has taken them.
func TestABodyThatWaitsForItsCardIsNoSecondHolder(t *testing.T) {
	t.Parallel()
	s := wipeAnOwnerWithSlowCards(t, 2, 700)
	s.Within(7*time.Second, "the backup knows of the loss", func() bool { return s.singles(backup) > 0 })
	mostWaiting := 0
	for end, single := s.Now()+time.Minute, len(s.Items); single > 0 && s.Now() < end; s.RunFor(100 * time.Millisecond) {
		bodies, err := s.Inspect(owner, s.Disk(owner))
		if err != nil {
			t.Fatal(err)
		}
		single, mostWaiting = len(s.Items)-len(bodies), max(mostWaiting, int(s.Status(owner).Counters["items_recovered"])-len(bodies))
		if listed := s.singles(backup); listed < single {
			t.Fatalf("%d notes are on one disk, and its status lists %d", single, listed)
		}
	}
	if mostWaiting < len(s.Items)/4 {
		t.Errorf("only %d notes ever waited for the card", mostWaiting)
	}
}

// singles returns how many versions a device's status lists as having no second holder.
func (s story) singles(device int) (listed int) {
	for _, risk := range s.Status(device).Risks {
		_, _ = fmt.Sscanf(risk, "Saved versions with no second holder known: %d.", &listed) // most are other risks
	}
	return listed
}

func TestThousandsOfNotesAreRepairedInTheMinuteOnACardWithNoJournal(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const notes = 4000
	sc := addNotes(crew(2), notes, 100)
	sc.SyncMs = 250
	s := begin(t, sc)
	s.RemoveJournal(backup)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(2*time.Minute, "every note has a backup again", func() bool { return s.Status(backup).Backups == notes })
	s.RunFor(5 * time.Second)
	s.End()
}
