package custody

import (
	"fmt"
	"testing"
	"time"
)

func TestHundredsOfDiscardsReachTheOtherHolder(t *testing.T) {
	const items = 300
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	saveAll := func(text string) {
		for n := range items {
			owner.save(fmt.Sprint(n), text)
		}
	}
	saveAll("empty")
	owner.wipeApart(0)
	saveAll("2 trapped")
	backup.island, c.devices[2].island = 0, 2
	c.run(time.Minute)
	if listed := len(backup.Status().Displaced); listed != items {
		t.Fatalf("the backup lists %d bodies", listed)
	}
	for _, d := range owner.Status().Displaced {
		_, err := owner.Discard(d.Index, d.Version)
		c.must(err)
	}
	c.run(time.Minute)
	if left := len(backup.Status().Displaced); left > 0 {
		t.Errorf("%d bodies are left on the backup", left)
	}
}
