package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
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
			got, keepers := s.Get(backup, note), s.keepers(later.Version)
			s.End()
			if got.Digest != later.Digest && (len(keepers) < 2 || got.ReadResult.Displaced == 0) {
				t.Errorf("the later write is kept on %v, and readers are told of %d", keepers, got.ReadResult.Displaced)
			}
			judge := testing.TB(t)
			if clock > 0 {
				judge = knownbug.Expect(t, 803, "^the earlier write is on top")
			}
			if got.Digest != later.Digest && !got.ReadResult.Conflict {
				judge.Errorf("the earlier write is on top, and not flagged as a conflict")
			}
		})
	}
}
