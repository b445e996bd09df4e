package core

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
)

func TestATickOfDoubtReportsOnlyTheCopiesWhoseVerdictHasChanged(t *testing.T) { // bug 3105
	keys, clock := rand.NewChaCha8([32]byte{}), Clock{Wall: time.Unix(1_800_000_000, 0)}
	incident, _ := identity.NewIncident("test", keys)
	self, _ := incident.Enroll("self", keys)
	author, _ := incident.Enroll("author", keys)
	n, err := Start(Config{Identity: self, Disk: fake.NewPool().NewDisk(1)}, clock)
	for k := 0; k < 100 && err == nil; k++ {
		_, err = n.Import(clock, author.Seal(item.Commit{Name: fmt.Sprint(k), Version: 5}, []byte("note")).Bytes, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	n.Step(clock)

	n.doubted = &verdicts{}
	n.doubted.asked.set(7, true)
	n.doubted.are.set(7, true)
	n.holdings.touch(7)
	n.reportHoldings()
	if n.followDoubt(); len(n.holdings.touched) != 1 || n.holdings.touched[0] != 7 {
		t.Errorf("the end of a doubt of one copy has %d looked at", len(n.holdings.touched))
	}
}
