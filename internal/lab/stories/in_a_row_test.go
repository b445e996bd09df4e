package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/wire"
)

// Bug 860. On this channel a note and its want take 0.1 s, and the allowance pays for a want in 0.8 s.
func TestReadsInARowOnASlowChannelGoAtTheirAnswersPace(t *testing.T) {
	t.Parallel()
	for name, losesWants := range map[string]bool{"as they are": false, "each first want lost": true} {
		t.Run(name, func(t *testing.T) {
			s, notes := beginJoining(t, 0, 400_000)
			s.Get(newcomer, notes[0])
			firstWantAt := wire.Never
			s.Drop = func(frame medium.Delivery, to int) bool {
				if frame.From == newcomer && s.carriesKind(frame, wire.Wants) {
					firstWantAt = min(firstWantAt, s.Now())
					return losesWants && firstWantAt == s.Now()
				}
				return false
			}
			began, limit := s.Now(), 300*time.Millisecond
			if losesWants {
				limit *= 2
			}
			for _, next := range notes[1:] {
				firstWantAt = wire.Never
				s.Get(newcomer, next)
			}
			if each := (s.Now() - began) / time.Duration(len(notes)-1); each > limit {
				t.Errorf("a read took %v on average, want %v at most", each, limit)
			}
		})
	}
}

// Bug 860. Neighbours leave an echo to whoever is first. On this channel a read cannot wait out those that may yet come.
func TestAFirstReadAsksAnOwnerThatLeftItsEchoToOthers(t *testing.T) {
	t.Parallel()
	s, notes := beginJoining(t, 0, 400_000)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == owner && s.carriesKind(frame, wire.Hello) }
	began := s.Now()
	if s.Get(newcomer, notes[0]); s.Now() > began+4*time.Second {
		t.Errorf("beside its owner, the first read took %v", s.Now()-began)
	}
}

// Bug 860. The owner vouches for the note, but its echo never comes.
func TestAReadThatIsHeldToItsEndIsNotRefusedForTheDisksTime(t *testing.T) {
	t.Parallel()
	s, notes := beginJoining(t, 0, 400_000)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == owner && (s.carriesKind(frame, wire.Hello) || s.carriesKind(frame, wire.Lookup))
	}
	s.Expect(s.Read(newcomer, newcomer, notes[0]), record.OK, record.CatchingUp) // the latter if its word is lost too
}
