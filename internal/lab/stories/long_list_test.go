package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/knownbug"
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
	b.Play(eastVan, scenario.Kill, scenario.Start)
	b.awaitLinks()
	b.awaitNews(time.Minute, eastReader, b.Save(owner, 0))
}

// Bug 1389.
func TestALongListCrossesTheSlowestLinkOnce(t *testing.T) {
	t.Parallel()
	for name, messenger := range map[string]int{"from the dialler": owner, "to the dialler": eastReader} {
		t.Run(name, func(t *testing.T) {
			sc := twoSites(simtest.Together, 1000)
			sc.Links[0].BitsPerS = 9600
			b := onDemand(t, sc).withBase()
			b.revokeStrangers(3700)
			b.revoke(colleague, messenger)
			b.awaitRevocation(2*time.Minute, owner, eastReader)
			for _, van := range []int{westVan, eastVan} {
				b.RunFor(10 * time.Second)
				b.Play(van, scenario.Kill, scenario.Start)
				b.awaitLinks()
				b.awaitNews(20*time.Second, eastReader, b.Save(owner, 0))
			}
		})
	}
}

func TestABaseThatHasLostALongListGetsItBackOverALink(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 1000)
	base := addBase(sc, westVan)
	sc.Links[1].BitsPerS = 9600
	b := onDemand(t, sc).withBase()
	b.revokeStrangers(3700)
	b.Disk(base).SetFull(true)
	b.revoke(colleague, owner)
	b.awaitRevocation(2*time.Minute, base)
	b.RunFor(5 * time.Second)
	b.Play(base, scenario.Kill)
	b.Disk(base).SetFull(false)
	b.Play(base, scenario.Start)
	if risks := b.Node(base).RevocationRisks(b.Clock(base)); len(risks) == 0 || len(b.Status(base).Revoked) > 0 {
		t.Fatal("the story needs a base that knows that it has lost its list")
	}
	b.awaitRevocation(2*time.Minute, base)
	b.awaitNews(time.Minute, base, b.Save(owner, 0))
}

// Bug 1403.
func TestALongListCrossesConnectionsThatAreTooShortForIt(t *testing.T) {
	t.Parallel()
	for name, messenger := range map[string]int{"from the dialler": owner, "to the dialler": eastReader} {
		t.Run(name, func(t *testing.T) {
			sc := twoSites(simtest.Together, 1000)
			sc.Links[0].BitsPerS = 9600
			b := onDemand(t, sc).withBase()
			b.revokeStrangers(3700)
			b.revoke(colleague, messenger)
			for range 4 {
				b.RunFor(35 * time.Second)
				b.Reset(b.Paths[0])
			}
			b.awaitRevocation(0, owner, eastReader)
			b.awaitNews(30*time.Second, eastReader, b.Save(owner, 0))
		})
	}
}

// wipedBaseAwaitingALongList has the east van bring the list over the slowest link. The latecomer dials once that has begun.
func wipedBaseAwaitingALongList(t *testing.T, latecomer int) (b base, wiped int) {
	sc := twoSites(simtest.Together, 1000)
	sc.Links = nil
	wiped = addBase(sc, eastVan, latecomer)
	sc.Links[0].BitsPerS = 9600
	b = onDemand(t, sc).withBase()
	b.Play(latecomer, scenario.Unlink)
	b.Play(wiped, scenario.Kill, scenario.Wipe)
	b.revokeStrangers(3700)
	b.revoke(owner, eastVan)
	b.Play(wiped, scenario.Start)
	b.Within(time.Minute, "the van's link works", func() bool { return b.linkTo(wiped, eastVan).Working })
	b.Play(latecomer, scenario.Relink)
	return b, wiped
}

// Bug 1403.
func TestAWipedBaseAdmitsNoFinderWhileALongListIsOnItsWay(t *testing.T) {
	t.Parallel()
	b, wiped := wipedBaseAwaitingALongList(t, owner)
	resetAt := b.Now() + 20*time.Second
	b.Within(3*time.Minute, "the base has the list", func() bool {
		if b.linkTo(wiped, owner).Working {
			t.Fatal("the finder's link works")
		}
		if b.Now() >= resetAt {
			b.Reset(b.Paths[0])
			resetAt += 35 * time.Second
		}
		return len(b.Status(wiped).Revoked) > 0
	})
}

func TestASoundLatecomerWaitsOnlyWhileALongListIsOnItsWay(t *testing.T) {
	t.Parallel()
	t.Run("it arrives", func(t *testing.T) {
		b, wiped := wipedBaseAwaitingALongList(t, westVan)
		b.awaitRevocation(2*time.Minute, wiped)
		b.awaitRevocation(20*time.Second, westVan)
		b.awaitLinks()
	})
	t.Run("its sender stays away", func(t *testing.T) {
		b, wiped := wipedBaseAwaitingALongList(t, westVan)
		b.Play(eastVan, scenario.Unlink)
		b.Within(50*time.Second, "the latecomer's link works", func() bool { return b.linkTo(wiped, westVan).Working })
	})
}

// Bug 1403.
func TestABaseAdmitsNoFinderWhileAListComesOverALinkThatWasUp(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 1000)
	sc.Links = nil
	hub := addBase(sc, eastVan, owner)
	sc.Links[0].BitsPerS = 9600
	b := onDemand(t, sc).withBase()
	b.Play(owner, scenario.Unlink)
	b.RunFor(time.Minute)
	b.revokeStrangers(3700)
	b.revoke(owner, eastVan)
	b.RunFor(5 * time.Second)
	b.Play(owner, scenario.Relink)
	b.Within(3*time.Minute, "the base has the list", func() bool {
		if b.linkTo(hub, owner).Working {
			t.Fatal("the finder's link works")
		}
		return len(b.Status(hub).Revoked) > 0
	})
}

// The rest of bug 1403. The base hears just what it does from the sound latecomer above.
func TestAWipedBaseAdmitsNoFinderThoughTheListsSenderStaysAway(t *testing.T) {
	t.Parallel()
	b, wiped := wipedBaseAwaitingALongList(t, owner)
	b.Play(eastVan, scenario.Unlink)
	judge := knownbug.Always(t, 1403, "^the finder's link works$")
	if b.RunUntil(2*time.Minute, func() bool { return b.linkTo(wiped, owner).Working }) {
		judge.Error("the finder's link works")
	}
}
