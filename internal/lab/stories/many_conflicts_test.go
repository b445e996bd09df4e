package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/wire"
)

// Bug 3083: each audit showed every displaced commit again, and each of those set off a question about every other.
func TestAuditsOfManyDisplacedVersionsTakeFewMessages(t *testing.T) {
	t.Parallel()
	const conflicts, opAskListed = 40, 24
	s, sent := begin(t, crew(4, 100)), map[byte]int{}
	s.OnSend = func(_ int, frame core.Frame) {
		_, messages := s.open(frame.Bytes)
		for kind, payload := range wire.Messages(messages) {
			if kind == wire.Custody {
				sent[payload[0]]++
			}
		}
	}
	for range conflicts {
		s.Expect(s.editBlindly(owner, note), record.Saved)
	}
	s.RunFor(8 * time.Minute)
	if shown, asked := sent[byte(holding.OpShow)], sent[opAskListed]; shown == 0 || asked > 3*(shown+conflicts) {
		t.Errorf("%d commits were shown, and %d questions asked", shown, asked)
	}
	clear(sent)
	s.RunFor(20 * time.Minute)
	if shown, audits := sent[byte(holding.OpShow)], sent[byte(holding.OpClaim)]; shown > audits || audits == 0 { // each shows the one on top
		t.Errorf("%d later messages of audits showed %d commits again", audits, shown)
	}
}
