package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/noise"
)

// readWhileMoving reads as the client does if it is given no wait, and returns the last try.
func (s story) readWhileMoving(device int) *sim.Call {
	s.T.Helper()
	for end := s.Now() + 10*time.Minute; ; {
		if c := s.Expect(s.readLarge(device, 5*time.Second), record.OK, record.ChannelBusy, record.NoHolder); !c.ReadResult.Moving || s.Now() > end {
			return c
		}
	}
}

func largeBeyondLink(t *testing.T, bitsPerSecond int, body []byte) story {
	t.Parallel()
	sc := twoSites(10, 1000)
	sc.Links[0].BitsPerS = bitsPerSecond
	sc.Specials = []scenario.Special{{Device: westVan, CopyBudgetBytes: int64(2*len(body) - 1)}} // so that it is no third
	s := onDemand(t, sc)
	s.awaitNews(time.Minute, eastReader, s.saveLarge(body))
	return s
}

func TestALargeReadBesideASlowLinkWaitsForItsChunks(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{32_000, 128_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			body := noise.Bytes(600_000)
			s := largeBeyondLink(t, rate, body)
			s.Expect(s.readWhileMoving(eastReader), record.OK)
			s.expectLarge(body, eastReader)
			s.End()
		})
	}
}

func largeThreeHopsFromASlowLink(t *testing.T) (story, []byte) {
	t.Parallel()
	sc := twoSites(simtest.Hop, 1000)
	sc.Links[0].BitsPerS = 64_000
	s, body := onDemand(t, sc), noise.Bytes(600_000)
	s.awaitNews(time.Minute, eastReader, s.saveLarge(body))
	return s, body
}

func TestALargeReadThreeHopsFromASlowLinkWaitsForItsList(t *testing.T) {
	s, body := largeThreeHopsFromASlowLink(t)
	began, read := s.Now(), s.readWhileMoving(eastReader)
	if read.Outcome != record.OK {
		knownbug.Expect(t, 1497, "^no-holder after 5s$").Fatalf("%v after %v", read.Outcome, s.Now()-began)
	}
	s.expectLarge(body, eastReader)
}

func TestALargeReadThreeHopsFromASlowLinkWaitsForItsFirstChunk(t *testing.T) { // bug 940
	s, body := largeThreeHopsFromASlowLink(t)
	s.RunFor(30 * time.Second) // until the west has placed its backups, behind which the list would wait
	s.Expect(s.readWhileMoving(eastReader), record.OK)
	s.expectLarge(body, eastReader)
}

func TestALargeReadBesideALinkEndsOnceNothingCanCome(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		device int
		fault  scenario.FaultKind
	}{
		"the link fails":       {eastVan, scenario.Unlink},
		"the holders walk off": {westVan, scenario.Mute},
	} {
		t.Run(name, func(t *testing.T) {
			s := largeBeyondLink(t, 128_000, noise.Bytes(600_000))
			s.RunFor(2 * time.Minute) // so that the van has no chunks left of a top-up that it has overheard
			list := s.readLarge(eastReader, 20*time.Second)
			list.ReadRequest.Span = sim.Span{0, 1}
			s.Expect(list, record.OK)
			s.Play(c.device, c.fault)
			began := s.Now()
			if s.Expect(s.readWhileMoving(eastReader), record.NoHolder, record.ChannelBusy); s.Now() > began+70*time.Second {
				t.Errorf("it waited %v", s.Now()-began)
			}
		})
	}
}

const photoBytes = 400_000

// photosInAnOutage has a crew save its first items as photos, while its van has lost the link to a base. One more item is still to be written.
func photosInAnOutage(t *testing.T, photos int, vanBudget int64) (_ story, base int) {
	t.Parallel()
	devices := 3
	if vanBudget < int64(photos)*photoBytes {
		devices++ // to take the repairs that the van could not
	}
	sc := simtest.Row(devices, 10, notes(photos+1, 20_000)...)
	sc.Seed = seed
	for i := range sc.Items {
		sc.Items[i].Exists = false
	}
	sc.Specials = []scenario.Special{{Device: colleague, CopyBudgetBytes: vanBudget}}
	base = addBase(sc, colleague)
	s := begin(t, sc)
	s.awaitLinks()
	s.RunFor(20 * time.Second)
	s.Play(colleague, scenario.Unlink)
	for photo := range photos {
		c, err := s.WriteLarge(owner, owner, photo, noise.Bytes(largeBytes)[photo*1000:][:photoBytes], district.WriteWait, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		s.Expect(c, record.Saved)
	}
	return s, base
}

func (s story) holdsWhole(device, number int) bool {
	return s.Node(device).Has(item.KeyOf(s.Identities[owner].Device, s.Items[number].Name), item.Version(s.listedAt(owner, number)))
}

func TestABaseLacksAPhotoUntilItHasEveryChunk(t *testing.T) {
	const photos = 3
	s, base := photosInAnOutage(t, photos, core.DefaultBudgetBytes)
	s.Play(colleague, scenario.Relink)
	s.Within(2*time.Minute, "the base lacks nothing", func() bool { return s.listedAt(base, photos-1) > 0 && s.Status(base).BaseLacks == 0 })
	for photo := range photos {
		if !s.holdsWhole(base, photo) {
			t.Errorf("it says so without photo %d", photo)
		}
	}
	s.End()
}

func TestANewMapReachesTheBaseAheadOfABacklogOfPhotos(t *testing.T) {
	const photos = 40 // more chunks than a link has places for wants of one class
	s, base := photosInAnOutage(t, photos, core.DefaultBudgetBytes)
	s.Play(colleague, scenario.Relink)
	s.RunFor(30 * time.Second)
	s.Expect(s.Write(owner, owner, photos, 20_000), record.Saved)
	s.Within(20*time.Second, "the base has the map", func() bool { return s.holdsWhole(base, photos) })
	s.End()
}

func TestAVanThatIsOutgrownInAnOutageGoesOnReadingPhotos(t *testing.T) {
	const photos = 45
	s, _ := photosInAnOutage(t, photos, 40*photoBytes)
	var lacking []int
	for photo := range photos {
		if !s.holdsWhole(colleague, photo) {
			lacking = append(lacking, photo)
		}
	}
	for _, photo := range lacking[:5] {
		read := s.Read(owner, colleague, photo)
		read.ReadRequest.Wait = time.Minute
		s.Expect(read, record.OK)
	}
	s.End()
}

// keepLinkFull has a device read photos from the first on, so that some always wait, until something is done.
func (s story) keepLinkFull(device, first int, limit time.Duration, what string, done func() bool) {
	s.T.Helper()
	for end := s.Now() + limit; !done(); first++ {
		if s.Now() > end {
			s.T.Fatalf("after %v, it is still not true that %s", limit, what)
		}
		s.Read(device, device, first)
		s.RunFor(500 * time.Millisecond)
	}
}

func TestChunksGetAShareOfALinkThatReadsKeepFull(t *testing.T) { // bug 1373
	t.Parallel()
	for name, written := range map[string]bool{"a write": true, "a read": false} {
		t.Run(name, func(t *testing.T) {
			sc := twoSites(10, 1000)
			sc.Links = nil
			base := addBase(sc, eastVan)
			hq := addBase(sc, base)
			sc.Links[0].BitsPerS, sc.Links[0].RoundTrip, sc.Links[1].BitsPerS = 1_000_000, 40*time.Millisecond, 100_000_000
			sc.Specials = append(sc.Specials, scenario.Special{Device: eastVan, CopyBudgetBytes: 4_000_000})
			sc.Items[0].Owner, sc.Items[0].Exists = base, false
			photos := addItems(sc, base, "photos/", 100, 100_000)
			s := onDemand(t, sc)
			write := func() *sim.Call {
				call, err := s.WriteLarge(base, base, largeItem, noise.Bytes(500_000), time.Minute, time.Minute)
				if err != nil {
					t.Fatal(err)
				}
				return call
			}
			if !written {
				s.Play(eastVan, scenario.Unlink) // so that it keeps no backup
				s.RunFor(20 * time.Second)
				s.Expect(write(), record.Saved)
				s.Play(eastVan, scenario.Relink)
			} else {
				s.Play(hq, scenario.Unlink)
			}
			s.RunFor(20 * time.Second)
			fullAt := s.Now() + 3*time.Second
			s.keepLinkFull(eastVan, photos[0], time.Minute, "the link is full", func() bool { return s.Now() >= fullAt })
			var call *sim.Call
			if written {
				call = write()
			} else {
				call = s.readLarge(eastVan, time.Minute)
			}
			s.keepLinkFull(eastVan, photos[10], 30*time.Second, "it has crossed", func() bool { return call.Served() || call.Outcome == record.Saved })
			s.Close()
		})
	}
}

func TestABasesRepairLeavesAPathThatTurnsOutSlow(t *testing.T) { // bug 1370
	t.Parallel()
	for slow := range 2 {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			sc := twoSites(10, 1000)
			sc.Links = nil
			base := addBase(sc, westVan, eastVan)
			keeper := addBase(sc, base)
			for n := range sc.Links {
				sc.Links[n].BitsPerS, sc.Links[n].RoundTrip = 20_000_000, 40*time.Millisecond
			}
			sc.Links[slow].BitsPerS = 64_000
			sc.Items[0].Owner, sc.Items[0].Exists = base, false
			s := onDemand(t, sc)
			s.Play(westVan, scenario.Unlink)
			s.Play(eastVan, scenario.Unlink)
			s.RunFor(20 * time.Second)
			write, err := s.WriteLarge(base, base, largeItem, noise.Bytes(2_000_000), time.Minute, time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			s.Expect(write, record.Saved)
			s.Play(keeper, scenario.Kill, scenario.Wipe)
			s.Play(westVan, scenario.Relink)
			s.Play(eastVan, scenario.Relink)
			s.RunFor(10 * time.Second)
			s.Play(keeper, scenario.Start, scenario.DiskFull)
			s.Within(time.Minute, "a van keeps it", func() bool { return len(s.pinsOn(largeItem, westVan, eastVan)) > 0 })
		})
	}
}
