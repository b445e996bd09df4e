package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/lab/textfile"
)

// A run can begin in the middle of an incident: its items have ages, and a device that has been off lacks the news since.

// maxPastSeconds keeps ages within what a record can hold.
const maxPastSeconds = 20 * 24 * 3600

// OffFor returns how long each device has been off at time 0.
func (s *Scenario) OffFor() []time.Duration {
	off := make([]time.Duration, s.Devices())
	for _, f := range s.Faults {
		if f.Kind == BeenOff {
			off[f.Device] = time.Duration(f.Arg) * time.Second
		}
	}
	return off
}

// SavedBy returns how long before the run an item was last saved, as of so long before the run.
func (it Item) SavedBy(ago time.Duration) (saved time.Duration, exists bool) {
	if it.Edited >= ago {
		return it.Edited, it.Exists
	}
	return it.Made, it.Exists && it.Made >= ago
}

func (s *Scenario) hasPast() bool {
	return slices.ContainsFunc(s.Items, func(it Item) bool { return it.Made > 0 })
}

// readPast reads two columns of items.csv that may be empty.
func readPast(t *textfile.Table, editedColumn, madeColumn int) (edited, made time.Duration) {
	seconds := func(column int, otherwise time.Duration) time.Duration {
		if len(t.Cell(column)) == 0 {
			return otherwise
		}
		return time.Duration(inRange(t, itemColumns, column, maxPastSeconds)) * time.Second
	}
	edited = seconds(editedColumn, 0)
	if made = seconds(madeColumn, edited); made < edited {
		t.Failf("made_s is below edited_s, so the item was edited before it was made")
	}
	return edited, made
}

func (s *Scenario) checkBeenOff(f Fault) error {
	if f.At != 0 {
		return errors.New("been-off tells of the time before the run, so its ms must be 0")
	}
	for number, it := range s.Items {
		if it.Exists && it.Owner == f.Device && it.Edited < time.Duration(f.Arg)*time.Second {
			return fmt.Errorf("device %d cannot have saved item %d while it was off; give that an edited_s of at least %d", f.Device, number, f.Arg)
		}
	}
	return nil
}
