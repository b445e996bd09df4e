package store

import (
	"testing"
	"time"
)

func TestAStartOnAFailingDiskServesWhatWasKnownToBeSynced(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		d := newDisk(1)
		s := open(t, d)
		put(t, s, version(0, 1), Pinned)
		synced := put(t, s, version(0, 2), Pinned)
		put(t, s, version(1, 1), Pinned)
		if tickFor(s, 3*time.Second); compacted {
			ok(t, rewriteLog(s))
		}
		justNow := put(t, s, version(1, 2), Pinned) // the removal of its forerunner is not synced
		d.FailSyncs(true)
		s = open(t, d)
		if err := beforeServing(s, synced.Index); err != nil {
			t.Errorf("a synced version is not served: %v", err)
		}
		if beforeServing(s, justNow.Index) == nil {
			t.Error("a version is served that a power loss could take back")
		}
	}
}
