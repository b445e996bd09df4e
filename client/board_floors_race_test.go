package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// slowFloors has each call take a while, so that programs pass each other in every way.
type slowFloors struct {
	*MemoryFloors
	random *rand.Rand
}

func (f slowFloors) Raise(id ItemID, version uint64) (uint64, error) {
	time.Sleep(time.Duration(f.random.IntN(1_000_000)))
	return f.MemoryFloors.Raise(id, version)
}

func TestStatusesThatAreReadAtOnceAreAllNoted(t *testing.T) { // bug 3220
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(300) {
			floors, names := &MemoryFloors{}, []string{}
			var readers sync.WaitGroup
			for n := range 2 + seed%3 {
				name := fmt.Sprintf("records/victim/%d/@ada/found (%d)", seed, n)
				names = append(names, name)
				reader := &Client{config: Config{Floors: slowFloors{floors, rand.New(rand.NewPCG(seed, n))}}}
				readers.Go(func() { _ = reader.noteStatus(ItemID{"flood", "bo", name}) })
			}
			readers.Wait()
			noted, _ := (&Client{config: Config{Floors: floors}}).statusNotes(ItemID{"flood", "ada", fmt.Sprint("records/victim/", seed)})
			for _, name := range names {
				if !slices.Contains(noted, hashOfName("bo", name)) {
					t.Fatalf("%s is not noted", name)
				}
			}
		}
	})
}
