package check

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestDamageThatNobodyHasFound(t *testing.T) {
	// The reader is a third holder until its disk is wiped at 20 s. Only the owner has the body at the end.
	alone := func(more func(*script)) func(*script) {
		return func(s *script) {
			s.run.Calm = true
			s.faultWith(1000, backup, record.Damage, 0)
			s.pin(2000, reader, 10)
			s.wipe(20_000, reader)
			s.onDisks(10, 10, owner)
			more(s)
		}
	}
	foundAt := func(at record.Ms) func(*script) {
		return func(s *script) { s.report(at, backup, 10, record.Dropped) }
	}
	lone := breaks(aloneAtEnd)
	tell(t, []story{
		{name: "the owner still counts on that backup", excused: lone, play: alone(func(*script) {})},
		{name: "it was found before the wipe", broken: lone, play: alone(foundAt(10_000))},
		{name: "it was found after the wipe", broken: lone, play: alone(foundAt(200_000))},
		{name: "the backup has been fetched again and wiped", broken: lone, play: alone(func(s *script) {
			foundAt(5000)(s)
			again := s.hold(6000, backup, 10)
			again.Pinned, again.Fetched = true, true
			s.wipe(100_000, backup)
		})},
	})
}
