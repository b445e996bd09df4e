package stories

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

// The checker sees only the list, so it cannot tell whether "saved" waited for the chunks.
func TestALargeBodyIsWholeOnEitherDiskTheMomentItIsSaved(t *testing.T) {
	for _, survivor := range []int{owner, backup} {
		for _, syncMs := range []int64{0, 1500} {
			t.Run(fmt.Sprint(survivor, " with syncs of ", syncMs), func(t *testing.T) {
				s, body, lost := largeCrew(t, 2), noise.Bytes(largeBytes), owner+backup-survivor
				s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: survivor, Arg: syncMs})
				s.Expect(s.putLargeSynced(body, time.Minute, 3*time.Minute), record.Saved)
				s.Play(survivor, scenario.Kill, scenario.DiskOK, scenario.Start)
				s.Play(lost, scenario.Kill, scenario.Wipe, scenario.Start)
				s.RunFor(10 * time.Second)
				got := s.Expect(s.readLarge(survivor, 2*time.Minute), record.OK)
				if !bytes.Equal(s.bytesOf(survivor, got.ReadResult.Sealed), body) {
					t.Error("it gave other bytes than were saved")
				}
				s.RunFor(time.Minute)
				s.End()
			})
		}
	}
}

// A slow card pins copies a few at a time, so the sync of the list does not cover them all.
func TestAKeeperSyncsTheChunksThatItHadAsCopiesBeforeTheWriteIsSaved(t *testing.T) {
	t.Parallel()
	sc, body := crew(5, 1000), noise.Bytes(12_000_000)
	sc.Radio.BitsPerS = 12_000_000 // or the copies would be old enough to be synced anyway
	s := beginUnder(t, "lru", sc)
	s.walk(harbour, colleague)
	s.saveLarge(body)
	s.awaitFourHolders(largeItem)
	s.walk(hill, owner, colleague)
	s.expectLarge(body, colleague)
	if pinned := s.chunkBytes(colleague, store.Pinned); pinned > 0 {
		t.Fatalf("%d bytes are pinned already", pinned)
	}
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: colleague, Arg: 100})
	s.saveLarge(body)
	s.Play(colleague, scenario.Kill, scenario.DiskOK, scenario.Start)
	s.Play(owner, scenario.Kill)
	s.RunFor(10 * time.Second)
	s.expectLarge(body, colleague)
	s.End()
}
