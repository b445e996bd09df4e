package stories

import (
	"flag"
	"fmt"
	"os"
	"testing"

	"example.com/cairn/internal/longtest"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed on which the stories are played")
	seeds     = flag.Uint64("seeds", 0, "how many seeds to play; by default 1, or 5 in the long tests")

	// seed is the one being played. It draws the radio's losses and the devices' own choices.
	seed uint64
)

func TestMain(m *testing.M) {
	if flag.Parse(); *seeds == 0 {
		if *seeds = 1; longtest.Wanted() {
			*seeds = 5
		}
	}
	failed := 0
	for seed = *firstSeed; seed < *firstSeed+*seeds; seed++ {
		if m.Run() != 0 {
			fmt.Println("that was with -first", seed)
			failed = 1
		}
	}
	os.Exit(failed)
}
