package stories

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

// Nobody may count on a large version because its list is here, or because its chunks have files.

// rot damages the file of the chunk that a body begins with, which an edit further on keeps.
func (s story) rot(device int, body []byte) {
	s.T.Helper()
	files, _ := s.chunkFiles(device)
	at := slices.IndexFunc(files, func(f store.BodyFile) bool {
		data, _ := s.Disk(device).ReadFile(f.Name)
		return bytes.Contains(data, body[:64])
	})
	if at < 0 {
		s.T.Fatalf("device %d lacks the first chunk", device)
	}
	s.Spoil(device, files[at].Name, false)
}

// onRottenChunk tells a story from the moment at which a chunk of the backup has gone bad. The store's scrub
// would soon find that by chance, if the disk had nothing else.
func onRottenChunk(t *testing.T, restarts []bool, tell func(s story, body []byte)) {
	for _, restart := range restarts {
		for _, syncMs := range []int64{0, 20} { // with which the driver does the disk's work
			t.Run(fmt.Sprintf("restart %v, syncs of %d ms", restart, syncMs), func(t *testing.T) {
				t.Parallel()
				sc, body := crew(2, 1000), noise.Bytes(largeBytes)
				for n := range 200 {
					sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: fmt.Sprint("notes/", n), Bytes: 100, Exists: true})
				}
				s := begin(t, sc)
				s.saveLarge(body)
				s.RunFor(3 * time.Second)
				s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: backup, Arg: syncMs})
				if s.rot(backup, body); restart {
					s.Play(backup, scenario.Kill, scenario.Start)
				}
				tell(s, body)
			})
		}
	}
}

func (s story) expectLargeAlone(body []byte, device int) {
	s.T.Helper()
	s.Play(owner+backup-device, scenario.Kill)
	s.expectLarge(body, device)
	s.End()
}

func TestAnEditIsNotSavedOnARottenChunk(t *testing.T) { // bug 1010
	onRottenChunk(t, []bool{false, true}, func(s story, body []byte) {
		s.saveLarge(edited(body))
		s.expectLargeAlone(edited(body), backup)
	})
}

func TestAHandoverDoesNotCountARottenChunk(t *testing.T) { // bug 1012
	onRottenChunk(t, []bool{false, true}, func(s story, body []byte) {
		to := []item.DeviceID{s.Identities[backup].DeviceID}
		s.Within(time.Minute, "the handover", func() bool { return s.Node(owner).Handover(s.Clock(owner), to).Left == 0 })
		s.expectLargeAlone(body, backup)
	})
}

func TestACrewIsNotReadyWithARottenChunk(t *testing.T) { // bug 1013
	onRottenChunk(t, []bool{true}, func(s story, body []byte) {
		s.Within(time.Minute, "readiness", func() bool { return s.Node(backup).Readiness(s.Clock(backup), core.Selection{}).Ready() })
		s.expectLargeAlone(body, backup)
	})
}

func TestAChunkThatRottedWhileItsHolderWasOffIsRepairedWithinAMinute(t *testing.T) {
	onRottenChunk(t, []bool{true}, func(s story, body []byte) {
		s.RunFor(time.Minute)
		s.expectLargeAlone(body, backup)
	})
}

func TestAnAuditFindsARottenChunk(t *testing.T) {
	onRottenChunk(t, []bool{false}, func(s story, body []byte) {
		s.RunFor(6*time.Minute + 30*time.Second) // the longest time between audits, and a transfer
		s.expectLargeAlone(body, backup)
	})
}

func TestAnExportMissesALargeVersionThatHasLostAChunk(t *testing.T) { // bug 1014
	s, body := largeCrew(t, 2), noise.Bytes(largeBytes)
	saved := s.saveLarge(body)
	s.walk(harbour, owner)
	s.rot(owner, body)
	for range 2 {
		s.Play(owner, scenario.Kill, scenario.Start)
		s.RunFor(5 * time.Second)
		if got := s.Expect(s.readLarge(owner, time.Second), record.NoHolder, record.OnlyOlder); got.ReadResult.Sealed != nil {
			t.Fatal("the damage was not found")
		}
		if !s.Node(owner).Misses(item.KeyOf(s.Owner(largeItem), s.Items[largeItem].Name), item.Version(saved.Version)) {
			t.Error("an export would pass over it in silence")
		}
	}
	s.End()
}

// wipedBesideTheList leaves the owner with an empty disk beside a colleague that has only the list of its large version.
func wipedBesideTheList(t *testing.T, body []byte) (story, *sim.Call) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 1000))
	s.walk(harbour, colleague)
	old := s.saveLarge(body)
	s.walk(hill, backup)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, colleague)
	s.Play(backup, scenario.Kill, scenario.Start) // so that it makes no new backup just yet
	look := s.readLarge(colleague, 20*time.Second)
	look.ReadRequest.Span = sim.Span{}
	s.Expect(look, record.OK)
	s.Place(colleague, beside(camp, colleague))
	s.Play(owner, scenario.Start)
	s.RunFor(20 * time.Second)
	s.Expect(s.readLarge(owner, time.Second), record.NoHolder, record.OnlyOlder, record.ChannelBusy)
	return s, old
}

func TestAWipedOwnerThatHasOnlyTheListWritesOverItUnseen(t *testing.T) { // bug 1011
	for name, write := range map[string]func(story){
		"a note":     func(s story) { s.Save(owner, largeItem) },
		"a photo":    func(s story) { s.saveLarge(bytes.Repeat([]byte("another "), 50_000)) },
		"a deletion": func(s story) { s.Expect(s.Delete(owner, owner, largeItem), record.Saved) },
	} {
		t.Run(name, func(t *testing.T) {
			body := noise.Bytes(largeBytes)
			s, old := wipedBesideTheList(t, body)
			if only := s.Status(owner).OnlyHere; only.Items > 0 {
				t.Errorf("its status has %v only here", only)
			}
			write(s)
			if status := s.Status(owner); len(status.Displaced) > 0 {
				t.Errorf("its status lists %v as kept here", status.Displaced)
			}
			s.walk(camp, backup)
			s.RunFor(2 * time.Minute)
			keepers := 0
			for device := range 3 {
				if list, kept := s.Node(device).Displaced(s.Owner(largeItem), s.Items[largeItem].Name, item.Version(old.Version)); kept && bytes.Equal(s.bytesOf(device, list), body) {
					keepers++
				}
			}
			told := s.Expect(s.readLarge(colleague, time.Minute), record.OK, record.Deleted).ReadResult.Displaced
			if keepers < 2 || told != item.Version(old.Version) {
				t.Errorf("%d devices keep version %d, and readers are told of %d", keepers, old.Version, told)
			}
			s.EndTogether()
		})
	}
}

func TestAnOwnerThatHasLostAChunkOfItsOwnWriteHasStillSeenIt(t *testing.T) {
	s, body := largeCrew(t, 2), noise.Bytes(largeBytes)
	s.saveLarge(body)
	for device := range 2 {
		s.rot(device, body)
		s.Play(device, scenario.Kill, scenario.Start)
	}
	s.RunFor(10 * time.Second)
	s.Save(owner, largeItem)
	s.RunFor(time.Minute)
	if told := s.Get(backup, largeItem).ReadResult.Displaced; told != 0 {
		t.Errorf("readers are told of version %d", told)
	}
	s.End()
}

func TestARegainedLargeVersionIsReportedAsPinnedOnlyOnceItsChunksAreSynced(t *testing.T) { // bug 1242
	s := largeCrew(t, 2)
	s.saveLarge(noise.Bytes(largeBytes))
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "half of it is back", func() bool { return s.chunkBytes(owner) > largeBytes/2 })
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: owner, Arg: 1000})
	s.Within(2*time.Minute, "all of it is back", func() bool { return s.holdsWhole(owner, largeItem) })
	s.Play(owner, scenario.Kill, scenario.DiskOK, scenario.Start)
	s.EndTogether()
}

func TestALargeWriteIsNotSavedOnAChunkThatGoesBadDuringTheSync(t *testing.T) { // bug 1330
	for device, role := range map[int]store.Role{backup: store.Pending, owner: store.Pinned} {
		t.Run(fmt.Sprint("device ", device), func(t *testing.T) {
			s, body := largeCrew(t, 2), noise.Bytes(400_000)
			s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: device, Arg: 300})
			c := s.putLargeSynced(body, time.Minute, 3*time.Minute)
			before := s.Node(owner).Highest(c.WriteRequest.Name)
			syncsList := func() bool {
				files, _ := store.BodyFiles(s.Disk(device))
				return slices.ContainsFunc(files, func(f store.BodyFile) bool {
					n, isItem := s.ItemOf(f.Key)
					return isItem && n == largeItem && f.Role == role && f.Version > before
				})
			}
			if !s.RunUntil(2*time.Minute, syncsList) || c.Done {
				t.Fatal("the story has missed the sync of the list")
			}
			s.rot(device, body)
			if _, err := s.Node(device).Chunk(s.Clock(device), s.Identities[owner].Device, c.WriteRequest.Name, c.WriteRequest.List().Chunks[0]); err == nil {
				t.Fatal("the device has not noticed the damage")
			}
			s.Expect(c, record.Saved)
			s.expectLargeAlone(body, device)
		})
	}
}
