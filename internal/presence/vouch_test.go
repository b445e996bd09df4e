package presence

import (
	"testing"
	"time"
)

// Each device that notices a loss dates it by its own meeting, so the bound moves again and again.
func TestACheckOutlastsManyWordsOfALaterLoss(t *testing.T) {
	table := newTable("ben", 1)
	d := table.device(ada)
	d.noteCheck(check{Vouching{}, time.Hour})
	for now := time.Hour + 4*time.Second; now < time.Hour+time.Minute; now += 2 * time.Second {
		d.lostAt = now - time.Second
		d.noteCheck(check{Vouching{From: time.Hour + time.Second}, now})
		if at := table.VouchedAt(ada, 1, time.Minute); at != time.Hour {
			t.Fatalf("at %v an old version was last vouched for at %v", now, at)
		}
	}
}
