package stories

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// To the checker a large body is its list, which counts as pinned only with all its chunks. The stories compare the bytes.

const (
	largeItem, smallItem = 0, 1
	largeBytes           = 1_500_000
)

// largeCrew has an item that is to become large, and a small one.
func largeCrew(t *testing.T, devices int) story {
	t.Parallel()
	return begin(t, crew(devices, 1000, 5000))
}

// airtimeOf is what the frames of so many bytes take, with no loss and no pause but the radio's own.
func airtimeOf(bytes int) time.Duration {
	const meanBackoff = 50*time.Microsecond + 31*20*time.Microsecond/2
	return time.Duration(transfer.Pieces(bytes)) * (wire.Airtime(wire.MaxFrameBytes, core.DefaultBitsPerSecond) + meanBackoff)
}

func (s story) putLarge(body []byte, wait time.Duration) *sim.Call {
	s.T.Helper()
	return s.putLargeSynced(body, district.WriteWait, wait)
}

func (s story) putLargeSynced(body []byte, syncWithin, wait time.Duration) *sim.Call {
	s.T.Helper()
	c, err := s.WriteLarge(owner, owner, largeItem, body, syncWithin, wait)
	if err != nil {
		s.T.Fatal(err)
	}
	return c
}

func (s story) saveLarge(body []byte) *sim.Call {
	s.T.Helper()
	return s.Expect(s.putLarge(body, 3*time.Minute), record.Saved)
}

func (s story) readLarge(device int, wait time.Duration) *sim.Call {
	c := s.Read(owner, device, largeItem) // the writer's floor comes with it
	c.ReadRequest.Wait = wait
	return c
}

func (s story) bytesOf(device int, list *item.Sealed) []byte {
	s.T.Helper()
	body, err := s.LargeBytes(device, list, sim.Span{0, list.Size})
	if err != nil {
		s.T.Fatalf("at %v, device %d: %v", s.Now(), device, err)
	}
	return body
}

func (s story) expectLarge(body []byte, devices ...int) {
	s.T.Helper()
	for _, device := range devices {
		if got := s.Expect(s.readLarge(device, 2*time.Minute), record.OK); !bytes.Equal(s.bytesOf(device, got.ReadResult.Sealed), body) {
			s.T.Fatalf("at %v, device %d gave other bytes than were saved", s.Now(), device)
		}
	}
}

// chunkFiles returns the files on a device's disk that are of no item, and so of chunks.
func (s story) chunkFiles(device int, roles ...store.Role) (files []store.BodyFile, bytes int) {
	all, _ := store.BodyFiles(s.Disk(device))
	for _, file := range all {
		if _, isItem := s.ItemOf(file.Key); !isItem && (len(roles) == 0 || slices.Contains(roles, file.Role)) {
			files, bytes = append(files, file), bytes+file.Bytes
		}
	}
	return files, bytes
}

func (s story) chunkBytes(device int, roles ...store.Role) int {
	_, bytes := s.chunkFiles(device, roles...)
	return bytes
}

// pinners returns the devices that have pinned at least so many bytes of chunks.
func (s story) pinners(bytes int) (devices []int) {
	for device := range s.Identities {
		if s.chunkBytes(device, store.Pinned) >= bytes {
			devices = append(devices, device)
		}
	}
	return devices
}

func (s story) sentByAll() int { return int(s.Counters()["sent_whole_bytes"]) }

// edited has some bytes put in, so that all after them move.
func edited(body []byte) []byte {
	return slices.Insert(slices.Clone(body), len(body)/3, []byte("the east stair has come down")...)
}

func TestALargePhotoIsSavedInLittleMoreThanItsAirtime(t *testing.T) {
	s, body := largeCrew(t, 4), noise.Bytes(3_000_000)
	c := s.saveLarge(body)
	took := time.Duration(c.End-c.Start) * time.Millisecond
	t.Logf("%v, or %.2f times its airtime", took, took.Seconds()/airtimeOf(len(body)).Seconds())
	if took > airtimeOf(len(body))*5/4 {
		t.Errorf("it took %v, and its airtime is %v", took, airtimeOf(len(body)))
	}
	if pinners := s.pinners(len(body)); len(pinners) < 2 {
		t.Errorf("when it was saved, only %v had every chunk", pinners)
	}
	s.expectLarge(body, owner, backup, colleague, newcomer)
	for device := range 4 {
		page, status := s.Node(device).List(s.Clock(device), core.Query{}), s.Status(device)
		if len(page.Items) != 2 || page.Items[0].Bytes != len(body) || page.Behind() || status.Items != 2 || len(status.Risks) > 0 {
			t.Errorf("device %d fears %q, counts %d items and lists %+v", device, status.Risks, status.Items, page)
		}
	}
	s.End()
}

func TestALargeBodyOfTheFullSizeIsSavedAndRead(t *testing.T) {
	longtest.Slow(t)
	s, body := largeCrew(t, 3), noise.Bytes(item.MaxLargeBytes)
	s.walk(harbour, colleague)
	s.saveLarge(body)
	s.walk(camp, colleague)
	s.expectLarge(body, colleague)
	s.End()
}

func TestAnEditOfALargeBodySendsOnlyWhatChanged(t *testing.T) {
	s, body := largeCrew(t, 3), noise.Bytes(largeBytes)
	s.saveLarge(body)
	s.expectLarge(body, colleague)
	s.RunFor(90 * time.Second)
	before := s.sentByAll()
	s.saveLarge(edited(body))
	s.expectLarge(edited(body), backup, colleague)
	if sent := s.sentByAll() - before; sent > 2*item.MaxBodyBytes {
		t.Errorf("%d bytes were sent", sent)
	}
	s.RunFor(11 * time.Minute)
	for device := range 3 {
		if bytes := s.chunkBytes(device); bytes > largeBytes*101/100 {
			t.Errorf("device %d still has %d bytes of chunks", device, bytes)
		}
	}
	s.End()
}

func TestADeletionErasesEveryChunkOfALargeBody(t *testing.T) {
	s, body := largeCrew(t, 4), noise.Bytes(largeBytes)
	s.saveLarge(body)
	s.expectLarge(body, colleague, newcomer)
	s.Expect(s.Delete(owner, owner, largeItem), record.Saved)
	s.Within(time.Minute, "the erasing", func() bool {
		return s.chunkBytes(owner)+s.chunkBytes(backup)+s.chunkBytes(colleague)+s.chunkBytes(newcomer) == 0
	})
	s.End()
}

func TestTheChunksOfADeletedLargeBodyGoThoughItsNameIsUsedAgain(t *testing.T) { // bug 683
	s, body := largeCrew(t, 3), noise.Bytes(largeBytes)
	s.saveLarge(body)
	s.expectLarge(body, owner, backup, colleague)
	s.RunFor(45 * time.Second) // so that the copies outlive a power cut
	s.Play(colleague, scenario.Kill)
	s.Expect(s.Delete(owner, owner, largeItem), record.Saved)
	s.Expect(s.Write(owner, owner, largeItem, 1), record.Saved)
	s.Play(colleague, scenario.Start)
	s.Within(30*time.Second, "the erasing", func() bool { return s.chunkBytes(owner)+s.chunkBytes(backup)+s.chunkBytes(colleague) == 0 })
	s.End()
}

func TestADeletionErasesChunksWhoseListWasLost(t *testing.T) { // bug 593
	s, body := largeCrew(t, 6), noise.Bytes(largeBytes)
	s.saveLarge(body)
	readers := []int{2, 3, 4, 5} // so that some have only copies
	s.expectLarge(body, readers...)
	s.RunFor(45 * time.Second) // so that the copies outlive a power cut
	for _, reader := range readers {
		s.Play(reader, scenario.Kill)
		files, _ := s.Disk(reader).List()
		for _, file := range files {
			if strings.HasSuffix(file.Name, ".copy") && file.Size < 4000 {
				s.Spoil(reader, file.Name, true)
			}
		}
	}
	s.Expect(s.Delete(owner, owner, largeItem), record.Saved)
	s.Expect(s.Write(owner, owner, largeItem, 1), record.Saved)
	for _, reader := range readers {
		s.Play(reader, scenario.Start)
	}
	s.Within(30*time.Second, "the erasing", func() bool {
		return !slices.ContainsFunc(readers, func(reader int) bool { return s.chunkBytes(reader) > 0 })
	})
	s.End()
}

func TestReplacedChunksGiveWayOnAFullDisk(t *testing.T) { // bug 682
	s, body := largeCrew(t, 2), noise.Bytes(2*largeBytes)
	s.saveLarge(body[:largeBytes])
	s.expectLarge(body[:largeBytes], owner) // which holds them for its client
	s.saveLarge(body[largeBytes:])
	s.RunFor(time.Second)
	if !s.Node(owner).Evict(1) {
		t.Error("nothing gave way")
	}
	s.Step()
	s.Within(2*time.Second, "the erasing", func() bool { return s.chunkBytes(owner) < largeBytes*11/10 })
	s.expectLarge(body[largeBytes:], owner)
	s.End()
}

func TestALargeWriteThatCannotFitAKeepersDiskIsRefusedUnsent(t *testing.T) { // bug 681
	s := largeCrew(t, 2)
	s.Disk(backup).SetFull(true)
	s.RunFor(time.Minute)
	s.Expect(s.putLarge(noise.Bytes(largeBytes), time.Minute), record.NotSaved)
	s.End()
}

func TestARefusedLargeWriteLeavesNoChunk(t *testing.T) {
	s := largeCrew(t, 2)
	s.walk(harbour, backup)
	s.RunFor(10 * time.Second)
	s.Expect(s.putLarge(noise.Bytes(largeBytes), 5*time.Second), record.NotSaved)
	s.Within(2*time.Second, "the erasing", func() bool { return s.chunkBytes(owner) == 0 })
	s.End()
}

func TestALargeWriteGoesOnAfterAFault(t *testing.T) {
	faults := map[string][]scenario.FaultKind{
		"power cut": {scenario.Kill, scenario.Start},
		"pause":     {scenario.Pause, scenario.Resume},
		"split":     {scenario.Mute, scenario.Unmute},
	}
	for name, kinds := range faults {
		for _, device := range []int{owner, backup} {
			t.Run(fmt.Sprint(name, " of ", device), func(t *testing.T) {
				s, body := largeCrew(t, 2), noise.Bytes(largeBytes)
				c := s.putLarge(body, time.Minute)
				s.Within(time.Minute, "half of the transfer", func() bool { return s.chunkBytes(backup) > largeBytes/2 })
				s.Play(device, kinds[0])
				s.RunFor(40 * time.Second)
				if c.Outcome == record.Saved {
					t.Fatal("it was saved on one device")
				}
				s.Play(device, kinds[1])
				s.Within(time.Minute, "the saving", func() bool {
					return s.Node(owner).Highest(s.Items[largeItem].Name) > 0 && len(s.pinners(largeBytes)) == 2
				})
				s.RunFor(2 * time.Second)
				s.expectLarge(body, owner, backup)
				if sent := s.sentByAll(); sent > largeBytes*3/2 {
					t.Errorf("%d bytes were sent, so it began again", sent)
				}
				s.End()
			})
		}
	}
}

func TestTheChunksOfALargeWriteThatWentWithItsOwnersDiskAreErased(t *testing.T) {
	s := largeCrew(t, 3)
	s.putLarge(noise.Bytes(largeBytes), time.Minute)
	s.RunFor(4 * time.Second)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(11*time.Minute, "the erasing", func() bool { return s.Now() > time.Minute && s.chunkBytes(backup)+s.chunkBytes(colleague) == 0 })
	if got := s.Get(colleague, largeItem); got.ReadResult.Sealed.IsLarge() {
		t.Error("the write has appeared")
	}
	s.End()
}

func TestALargeVersionOutlivesTheLossOfEachDiskInTurn(t *testing.T) {
	s, body := largeCrew(t, 2), noise.Bytes(largeBytes)
	s.saveLarge(body)
	for _, device := range []int{owner, backup, owner} {
		s.Play(device, scenario.Kill, scenario.Wipe, scenario.Start)
		s.Within(time.Minute+2*airtimeOf(largeBytes), "the repair", func() bool { return len(s.pinners(largeBytes)) == 2 })
		s.RunFor(10 * time.Second)
	}
	s.expectLarge(body, owner, backup)
	s.End()
}

func TestADamagedChunkOfALargeBodyIsMadeGood(t *testing.T) {
	s, body := largeCrew(t, 2), noise.Bytes(largeBytes)
	s.saveLarge(body)
	for at, device := range []int{backup, owner} { // each loses another
		files, _ := s.chunkFiles(device)
		s.Spoil(device, files[at].Name, at == 0)
		s.Play(device, scenario.Kill, scenario.Start)
	}
	s.RunFor(2 * time.Minute)
	s.walk(harbour, backup)
	s.expectLarge(body, owner, backup)
	s.End()
}

func TestADisplacedLargeVersionKeepsItsChunksOnTwoDevices(t *testing.T) {
	s, body := largeCrew(t, 3), noise.Bytes(largeBytes)
	s.walk(harbour, colleague)
	old := s.saveLarge(body)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Place(owner, beside(harbour, owner))
	s.Play(owner, scenario.Start)
	s.RunFor(15 * time.Second)
	s.Save(owner, largeItem)
	s.walk(camp, owner, colleague)
	s.RunFor(12 * time.Minute)
	keepers := 0
	for device := range 3 {
		if list, kept := s.Node(device).Displaced(s.Owner(largeItem), s.Items[largeItem].Name, item.Version(old.Version)); kept && bytes.Equal(s.bytesOf(device, list), body) {
			keepers++
		}
	}
	if keepers < 2 {
		t.Fatalf("%d devices keep it", keepers)
	}
	s.End()
}

func TestALargeReadGoesOnFromAnotherHolderAfterARestart(t *testing.T) {
	s, body := largeCrew(t, 3), noise.Bytes(largeBytes)
	s.walk(harbour, colleague)
	s.saveLarge(body)
	s.walk(hill, backup)
	s.Place(colleague, beside(hill, colleague))
	s.readLarge(colleague, time.Minute)
	s.Within(time.Minute, "half of the transfer", func() bool { return s.chunkBytes(colleague) > largeBytes/2 })
	s.Place(colleague, beside(harbour, colleague))
	s.RunFor(time.Minute)
	s.Expect(s.readLarge(colleague, 5*time.Second), record.OnlyOlder)
	s.Play(colleague, scenario.Kill, scenario.Start)
	s.Place(colleague, beside(camp, colleague))
	before := s.sentByAll()
	s.RunFor(5 * time.Second)
	s.expectLarge(body, colleague)
	if sent := s.sentByAll() - before; sent > largeBytes*9/10 {
		t.Errorf("%d bytes were sent, so it began again", sent)
	}
	s.End()
}

func TestARangeOfALargeBodyFetchesOnlyItsChunks(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(5, 1000)) // so no copy of the version before is to be brought up to date
	s.walk(harbour, colleague)
	s.saveLarge(noise.Bytes(largeBytes))
	s.awaitFourHolders(largeItem)
	s.walk(camp, colleague)
	c := s.readLarge(colleague, 20*time.Second)
	c.ReadRequest.Span = sim.Span{700_000, 700_100}
	s.Expect(c, record.OK)
	if files, _ := s.chunkFiles(colleague); len(files) != 1 {
		t.Errorf("it has fetched %d chunks", len(files))
	}
	s.End()
}

func TestALargeBodyPassesThroughRelaysChunkByChunk(t *testing.T) {
	t.Parallel()
	const devices = 9
	sc, body := crew(devices, 1000), noise.Bytes(largeBytes)
	for device := 2; device < devices; device++ {
		sc.Movement[device] = mobility.Still(mobility.Point{X: 10 + 100*float64(device-1)})[0]
	}
	s := begin(t, sc)
	s.saveLarge(body)
	s.RunFor(10 * time.Second)
	began := s.Now()
	s.expectLarge(body, devices-1)
	took := s.Now() - began
	t.Logf("%v, or %.1f times its airtime", took, took.Seconds()/airtimeOf(largeBytes).Seconds())
	if took > (devices-2)*airtimeOf(largeBytes) {
		t.Errorf("it took %v, as if each hop had waited for the whole", took)
	}
	s.End()
}

func TestALargeTransferStarvesNothingSmall(t *testing.T) {
	for _, doing := range []string{"write", "read"} {
		t.Run(doing, func(t *testing.T) {
			t.Parallel()
			sc := crew(4, 1000, 5000, 40_000, 40_000, 40_000, 2000)
			sc.Items[5].Urgent = true
			s := beginUnder(t, "lru", sc)
			s.walk(harbour, colleague)
			large := s.putLarge(noise.Bytes(6_000_000), 2*time.Minute)
			if doing == "read" {
				s.Expect(large, record.Saved)
				s.walk(camp, colleague)
				large = s.readLarge(colleague, 2*time.Minute)
			}
			s.RunFor(8 * time.Second)
			for it := smallItem; it < 5; it++ {
				c := s.Get(newcomer, it)
				t.Logf("a read of %d bytes took %d ms", s.Items[it].Bytes, c.End-c.Start)
			}
			urgent := s.Save(owner, 5)
			s.Within(2*time.Second, "the urgent note's arrival", func() bool { return slices.Contains(s.Holds(newcomer, 5), urgent.Version) })
			if large.Done {
				t.Fatal("the large transfer has ended first")
			}
			s.Expect(large, record.Saved, record.OK)
			s.End()
		})
	}
}

func TestAKeptLargeBodyIsWholeInOneVersionOrTheOther(t *testing.T) {
	s, body := largeCrew(t, 3), noise.Bytes(2*largeBytes)
	body, next := body[:largeBytes], body[largeBytes:]
	s.walk(harbour, colleague)
	s.saveLarge(body)
	if _, err := s.Node(colleague).Keep(s.Clock(colleague), core.Selection{}); err != nil {
		t.Fatal(err)
	}
	isReady := func() bool {
		r := s.Node(colleague).Readiness(s.Clock(colleague), core.Selection{})
		return r.Ready() && r.All.Bytes > largeBytes
	}
	s.Place(colleague, beside(camp, colleague))
	s.Within(time.Minute, "readiness", isReady)
	if bytes := s.chunkBytes(colleague); bytes < largeBytes {
		t.Fatalf("it is ready with %d bytes", bytes)
	}
	s.walk(harbour, colleague)
	s.saveLarge(next)
	s.Place(colleague, beside(camp, colleague))
	s.Within(time.Minute, "a part of the next", func() bool { return s.chunkBytes(colleague) > largeBytes*4/3 })
	s.walk(harbour, colleague)
	older := s.readLarge(colleague, time.Second)
	older.ReadRequest.OlderOK, older.ReadRequest.Min, older.Unrecorded = true, 0, true
	if s.Expect(older, record.OK); isReady() || !bytes.Equal(s.bytesOf(colleague, older.ReadResult.Sealed), body) {
		t.Fatal("half of an edit has taken the place of the whole version before")
	}
	s.Place(colleague, beside(camp, colleague))
	s.Within(time.Minute, "readiness", isReady)
	s.walk(harbour, colleague)
	s.expectLarge(next, colleague)
	s.End()
}

func TestAHandoverTakesEveryChunkOfALargeBody(t *testing.T) {
	s, body := largeCrew(t, 3), noise.Bytes(largeBytes)
	s.walk(harbour, colleague)
	s.saveLarge(body)
	s.Place(colleague, beside(camp, colleague))
	to := []item.DeviceID{s.Identities[colleague].DeviceID}
	s.Within(time.Minute, "the handover", func() bool { return s.Node(backup).Handover(s.Clock(backup), to).Left == 0 })
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill)
	s.Play(colleague, scenario.Kill, scenario.Start)
	s.expectLarge(body, colleague)
	s.End()
}

func TestALargeBodyCrossesALinkBehindSmallReads(t *testing.T) {
	t.Parallel()
	s, body := onDemand(t, twoSites(10, 1000, 5000)), noise.Bytes(largeBytes)
	s.awaitNews(time.Minute, eastReader, s.saveLarge(body))
	large := s.readLarge(eastReader, 3*time.Minute)
	s.RunFor(15 * time.Second)
	s.Get(eastMate, smallItem)
	s.Expect(large, record.OK)
	t.Logf("%d ms", large.End-large.Start)
	s.expectLarge(body, eastReader)
	s.End()
}

func TestABaseFetchesALargeBodyUnaskedAndIsTheBackupOfADeviceWithNoRadio(t *testing.T) {
	t.Parallel()
	sc, body := crew(1), noise.Bytes(largeBytes)
	sc.Items, sc.Specials = crew(1, 1000).Items, []scenario.Special{{Device: owner, CopyBudgetBytes: core.DefaultBudgetBytes, NoRadio: true}}
	first := addBase(sc, owner)
	second := addBase(sc, first)
	s := begin(t, sc)
	s.awaitLinks()
	s.saveLarge(body)
	if pinners := s.pinners(largeBytes); !slices.Contains(pinners, first) {
		t.Fatalf("when it was saved, only %v had every chunk", pinners)
	}
	s.Within(3*time.Minute, "the second base has it", func() bool { return s.chunkBytes(second) > largeBytes })
	s.End()
}

func TestLargeWritesAmongRandomFaultsEndWholeAndLeaveNoChunkOver(t *testing.T) {
	longtest.Slow(t)
	const devices = 5
	s, body := largeCrew(t, devices), noise.Bytes(largeBytes)
	random := rand.New(rand.NewPCG(s.Seed, 0))
	pause := func(most time.Duration) { s.RunFor(time.Duration(random.Int64N(int64(most)))) }
	written := map[item.Chunk][]byte{} // by its list
	for round := range 16 {
		switch random.IntN(6) {
		case 0:
			s.Delete(owner, owner, largeItem)
		case 1:
			s.Write(owner, owner, largeItem, 2000)
		default:
			body = slices.Concat(body[:random.IntN(min(len(body), largeBytes))], noise.Bytes(largeBytes)[round*1000:][:300_000+round])
			written[item.ChunkOf(s.putLarge(body, time.Minute).WriteRequest.Body)] = body
		}
		pause(6 * time.Second)
		reader, struck := random.IntN(devices), random.IntN(devices)
		read := s.readLarge(reader, 10*time.Second)
		for end := s.Now() + time.Duration(random.Int64N(int64(4*time.Second))); s.Now() < end && read.ReadResult.Sealed == nil; {
			s.RunFor(10 * time.Millisecond)
		}
		if list := read.ReadResult.Sealed; list != nil && list.IsLarge() && read.Outcome == record.OK && !bytes.Equal(s.bytesOf(reader, list), written[item.ChunkOf(list.Body())]) {
			t.Fatalf("at %v, device %d gave other bytes than were written", s.Now(), reader)
		}
		switch {
		case round%5 == 4:
			s.Play(struck, scenario.Kill, scenario.Wipe, scenario.Start)
			s.RunFor(90 * time.Second)
		case random.IntN(2) == 0:
			s.Play(struck, scenario.Kill)
			pause(40 * time.Second)
			s.Play(struck, scenario.Start)
		default:
			s.Play(struck, scenario.Mute)
			pause(40 * time.Second)
			s.Play(struck, scenario.Unmute)
		}
		pause(20 * time.Second)
	}
	s.RunFor(12 * time.Minute)
	last := s.Await(s.readLarge(owner, time.Minute)).ReadResult.Sealed
	body = written[item.ChunkOf(last.Body())]
	for device := range devices {
		if pinned := s.chunkBytes(device, store.Pinned); pinned > len(body)*11/10 && len(s.Node(device).Status(s.Clock(device)).Displaced) == 0 {
			t.Errorf("device %d pins %d bytes of chunks for a body of %d", device, pinned, len(body))
		}
	}
	if last.IsLarge() {
		s.expectLarge(body, 0, 1, 2, 3, 4)
	}
	s.End()
}

func TestALargeBodyThatIsReadAgainAndAgainComesOnBusyAir(t *testing.T) { // bug 650
	t.Parallel()
	longtest.Slow(t)
	sc := crew(0)
	sc.CopyBudgetBytes = 2_000_000
	members, reader := addCrew(sc, 32, camp), addCrew(sc, 1, hill)[0]
	addItems(sc, owner, "photos/", 1, 1000)
	var small []int
	for _, device := range members {
		small = append(small, addItems(sc, device, "notes/", 10, 10_000)...)
	}
	s := begin(t, sc)
	s.saveLarge(noise.Bytes(600_000))
	random := rand.New(rand.NewPCG(s.Seed, 1))
	readFor := func(span time.Duration) {
		for end := s.Now() + span; s.Now() < end; s.RunFor(500 * time.Millisecond) {
			for _, device := range members {
				s.Read(device, device, small[random.IntN(len(small))])
			}
		}
	}
	readFor(30 * time.Second)
	s.Place(reader, camp)
	readFor(10 * time.Second)
	began := s.Now()
	for read := new(sim.Call); !read.Done || read.Outcome != record.OK; readFor(5 * time.Second) {
		if s.Now() > began+3*time.Minute {
			t.Fatalf("it has not come: %+v", s.Node(reader).Transfers(s.Clock(reader)))
		}
		read = s.readLarge(reader, 4900*time.Millisecond)
	}
	t.Logf("it took %v", s.Now()-began)
}
