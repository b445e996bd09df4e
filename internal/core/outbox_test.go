package core

import (
	"testing"
	"time"
)

func TestAPauseTooShortToNoticeCountsAgainstAWriteAbandonedOnASharedConnection(t *testing.T) {
	n := &Node{now: time.Minute}
	if paused := n.afterPause(WriteRequest{Abandoned: true, Multiplexed: true}).Paused; paused < pausedAfter {
		t.Errorf("only %v count against it", paused)
	}
	for _, exact := range []WriteRequest{{Abandoned: true}, {Multiplexed: true}} {
		if paused := n.afterPause(exact).Paused; paused != 0 {
			t.Errorf("%v count against %+v", paused, exact)
		}
	}
}
