package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/knownbug"
)

// The owner never hears its twin, and gets its version from a holder that has restarted, so the age is a guess.
func TestATwinsLaterWriteIsKeptAsAConflict(t *testing.T) {
	t.Parallel()
	const twin = colleague
	for _, clock := range []time.Duration{0, -5 * time.Hour, 5 * time.Hour} {
		t.Run(fmt.Sprint("the clock is off by ", clock), func(t *testing.T) {
			s := begin(t, crew(3, 1000))
			s.walk(hill, owner)
			s.become(twin, owner)
			s.queue()
			s.RunFor(time.Minute)
			later := s.Expect(s.Write(twin, twin, note, 1000), record.Saved)
			s.Play(twin, scenario.Kill)
			s.Play(backup, scenario.Kill)
			s.setClock(backup, clock)
			s.Play(backup, scenario.Start)
			s.walk(hill, backup)
			s.RunFor(2 * time.Minute)
			s.endWithTheLaterOnTopOrInConflict(later)
		})
	}
}

// The two writes and the twin's start all lie within the 2 s by which an age may err.
func TestAWriteThatATwinQueuesAsItStartsErasesNoLaterOne(t *testing.T) { // bug 1332
	t.Parallel()
	const twin = colleague
	s := begin(t, crew(3, 1000))
	s.walk(hill, twin)
	s.become(twin, owner)
	earlier := s.Write(twin, twin, note, 1000)
	earlier.Queue = true
	s.Expect(earlier, record.Unconfirmed)
	s.RunFor(1500 * time.Millisecond)
	later := s.Save(owner, note)
	s.Play(owner, scenario.Kill)
	s.walk(hill, backup)
	s.RunFor(2 * time.Minute)
	s.endWithTheLaterOnTopOrInConflict(later)
}

// Each twin saves among its own neighbours, so the two versions meet as a fork. A slow clock gives the later one the lower number.
func TestAHoldersClockDoesNotSettleAForkBetweenTwins(t *testing.T) {
	t.Parallel()
	const twin = colleague
	for _, twinsClock := range []time.Duration{0, -time.Hour} {
		t.Run(fmt.Sprint("the twin's clock is off by ", twinsClock), func(t *testing.T) {
			s := begin(t, crew(4, 1000))
			s.walk(hill, owner, newcomer)
			s.setClock(twin, twinsClock)
			s.become(twin, owner)
			s.Expect(s.Write(owner, owner, note, 1000), record.Saved)
			s.RunFor(time.Minute)
			later := s.Expect(s.Write(twin, twin, note, 1000), record.Saved)
			s.Play(twin, scenario.Kill)
			s.Play(backup, scenario.Kill)
			s.setClock(backup, 5*time.Hour)
			s.Play(backup, scenario.Start)
			s.walk(hill, backup)
			s.RunFor(2 * time.Minute)
			s.endWithTheLaterOnTopOrInConflict(later)
		})
	}
}

func (s story) endWithTheLaterOnTopOrInConflict(later *sim.Call) {
	s.T.Helper()
	got, keepers := s.Get(backup, note), s.keepers(later.Version)
	if s.End(); got.Digest == later.Digest {
		return
	}
	if len(keepers) < 2 || got.ReadResult.Displaced == 0 {
		s.T.Errorf("the later write is kept on %v, and readers are told of %d", keepers, got.ReadResult.Displaced)
	}
	if !got.ReadResult.Conflict {
		s.T.Errorf("the earlier write is on top, and not flagged as a conflict")
	}
}

// The owner then sees what a card would that had lain aside for an hour, while another made the forgotten write.
func TestAWriteWhoseOnlyClockIsSetWhileItIsOffStaysAsAConflict(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 1000))
	s.walk(hill, colleague)
	s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.setClock(owner, -time.Hour)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	later := s.Save(owner, note)
	s.Play(colleague, scenario.Kill, scenario.Wipe)
	s.Play(owner, scenario.Kill)
	s.setClock(owner, 0)
	s.walk(camp, owner, colleague)
	s.Play(owner, scenario.Start)
	s.Play(colleague, scenario.Start)
	s.RunFor(2 * time.Minute)
	if got := s.Get(backup, note); got.Digest != later.Digest && (!got.ReadResult.Conflict || len(s.keepers(later.Version)) < 2) {
		t.Errorf("the later write is kept on %v, and the read gives %+v", s.keepers(later.Version), got.ReadResult)
	}
	s.T = knownbug.Expect(t, 1394, `^violations: 1, survives/latest-not-on-top 1\n`)
	s.EndTogether()
}

// A backup with an unset clock cannot tell an hour off from a restart, so its version's age speaks against no number. See bug 1394.
func TestAnEarlierWriteStaysBelowThoughAnUnsetClockMakesItSeemLater(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 1000))
	s.walk(hill, colleague)
	s.Save(owner, note)
	s.Flush(backup)
	s.Play(backup, scenario.Kill)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	later := s.Save(owner, note)
	s.RunFor(time.Hour)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(colleague, scenario.Kill)
	s.setClock(backup, -50*365*24*time.Hour)
	s.walk(camp, owner, colleague)
	for device := range s.Identities {
		s.Play(device, scenario.Start)
	}
	s.RunFor(2 * time.Minute)
	if got := s.Get(backup, note); got.Digest != later.Digest {
		t.Errorf("the earlier write is on top: %+v", got.ReadResult)
	}
}
