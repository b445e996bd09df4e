package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// revokeStrangers lengthens the list by so many names, before any device has it.
func (b base) revokeStrangers(count int) {
	var names []string
	for n := range count {
		names = append(names, fmt.Sprintf("radio-%04d", n))
	}
	if _, err := b.incident.Revoke(names...); err != nil {
		b.T.Fatal(err)
	}
}

// Bug 1350.
func TestAListOfManyFramesReachesTheCrewAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	for _, names := range []int{80, 640, 3700} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			b := begin(t, crew(16, 3000)).withBase()
			t.Cleanup(b.Close)
			b.revokeStrangers(names)
			b.revoke(15, colleague)
			t.Log(b.awaitRevocation(time.Minute, upTo(0, 15)...))
			b.RunFor(time.Second) // for its disk
			b.Play(backup, scenario.Kill, scenario.Start)
			b.awaitRevocation(0, backup)
			b.Play(newcomer, scenario.Kill, scenario.Wipe, scenario.Start)
			t.Log(b.awaitRevocation(time.Minute, newcomer))
			b.RunFor(10 * time.Second)
			b.expectToRead(b.Save(owner, note), backup, newcomer)
		})
	}
}

func TestTheLongestListCrossesALink(t *testing.T) {
	t.Parallel()
	b := onDemand(t, twoSites(simtest.Together, 1000)).withBase()
	b.revokeStrangers(3700)
	b.revoke(colleague, owner)
	b.awaitRevocation(time.Minute, eastReader, eastVan)
	b.Play(eastVan, scenario.Kill, scenario.Start) // each hello now has it
	b.awaitLinks()
	b.awaitNews(time.Minute, eastReader, b.Save(owner, 0))
}
