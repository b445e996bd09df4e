package stories

import (
	"flag"
	"fmt"
	"os"
	"testing"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed on which the stories are played")
	seeds     = flag.Uint64("seeds", 1, "how many seeds to play")

	// seed is the one being played. It draws the radio's losses and the devices' own choices.
	seed uint64
)

func TestMain(m *testing.M) {
	flag.Parse()
	failed := 0
	for seed = *firstSeed; seed < *firstSeed+*seeds; seed++ {
		if m.Run() != 0 {
			fmt.Println("that was with -first", seed)
			failed = 1
		}
	}
	os.Exit(failed)
}
