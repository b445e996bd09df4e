package main

import (
	"testing"
	"time"

	"example.com/cairn/client"
)

// Bug 1433. The board has waited 5 s for a body since it looked at the outbox.
func TestAnEditThatIsQueuedWhileABoardWaitsDoesNotPassForRead(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	id, answered := client.ItemID{Incident: "flood", Owner: "van", Name: "records/victim/7"}, time.Now()
	s := &session{ctx: t.Context()}
	s.device.Store(&client.Status{IncidentID: id.Incident, Device: id.Owner})
	s.noteQueuedOn(client.Board{Records: []client.Record{{Queued: &client.QueuedWrite{Owner: id.Owner, Name: id.Name, IdempotencyKey: "shown", AgeMs: 6000}}}}, answered)
	for ageMs, want := range map[int64]bool{6000: true, 2000: false} {
		if wasShownQueued(id, client.Item{AgeMs: ageMs}, answered) != want {
			t.Errorf("whether a write from %d ms before the answer was shown is not %v", ageMs, want)
		}
	}
}
