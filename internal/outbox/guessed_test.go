package outbox

import (
	"testing"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/writing"
)

// restarted is a disk that met each write in an earlier run, so that only a wall clock tells how long ago.
type restarted struct{ saver }

func (d restarted) Meet(write writing.Request) writing.Standing {
	standing := d.saver.Meet(write)
	standing.Timing.Trust = history.WallClock
	return standing
}

func TestAWriteThatWasFirstMetBeforeAStartIsNotTriedAsMeasured(t *testing.T) {
	o := open(t, fake.NewPool().NewDisk(1))
	steps := o.Steps(restarted{})
	if _, left, err := o.Write(t.Context(), note("cellar"), restarted{}); left || err != nil {
		t.Fatalf("left %v, %v", left, err)
	}
	if write, due := steps.Next(func() {}); !due || write.Trust != history.WallClock {
		t.Errorf("due %v, with trust %d", due, write.Trust)
	}
}
