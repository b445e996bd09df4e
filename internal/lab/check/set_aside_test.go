package check

import (
	"strings"
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestAMissIsBlamedOnWhatIsSetAsideOnlyIfThatLeavesNoRoom(t *testing.T) {
	for aside, blamed := range map[int32]bool{6000: false, 9500: true} {
		s := newScript()
		s.run.Calm, s.run.BudgetBytes = true, 10_000
		s.onDisks(10, 10, owner, backup)
		s.run.Bodies.Add(record.Body{Device: reader, Item: 1, Version: 20, Digest: 20, Bytes: aside, SetAside: true})
		s.op(record.Op{Kind: record.Audit, Sent: 299_000, End: 299_500, Device: reader, Outcome: record.NoHolder})
		result := s.check()
		if verdict := result.Verdict(10); !strings.Contains(verdict, "unreadable-at-end") || strings.Contains(verdict, "set aside take") != blamed {
			t.Errorf("with %d bytes set aside: %s", aside, verdict)
		}
	}
}
