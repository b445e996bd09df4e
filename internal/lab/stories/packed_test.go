package stories

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Twelve layers of 100 KB are written, and a device that has heard only their news must find room for all in 600 KB.
func TestBodiesThatPackAreRankedAndChargedPacked(t *testing.T) {
	t.Parallel()
	const layers, layerBytes, reader = 12, 100_000, 2
	sc := simtest.Row(3, simtest.Together, slices.Repeat([]int{layerBytes}, layers)...)
	sc.Packs, sc.CopyBudgetBytes = 11, 600_000
	s := simtest.Begin(t, sc)
	s.RunFor(5 * time.Second)
	var versions []uint64
	for n := range layers {
		versions = append(versions, s.Expect(s.Write(0, 0, n, layerBytes), record.Saved).Version)
	}
	s.Within(time.Minute, "every layer is held", func() bool {
		for n, version := range versions {
			if !slices.Contains(s.Holds(reader, n), version) {
				return false
			}
		}
		return true
	})
	for n := range layers {
		if got := s.Get(reader, n).ReadResult.Sealed; len(got.Body()) != layerBytes || len(got.Stored) > layerBytes/10 || len(got.Stored) < layerBytes/11 {
			t.Errorf("layer %d has %d bytes, and takes %d", n, len(got.Body()), len(got.Stored))
		}
	}
	s.End()
}

func TestBundledNotesOutliveAPowerCutAndAreErasedWhenDeleted(t *testing.T) {
	t.Parallel()
	const notes, deleted = 300, 7
	s := simtest.Begin(t, simtest.Row(3, simtest.Together, slices.Repeat([]int{500}, notes)...))
	onDisk := func(device int) (anywhere, inBundle bool) {
		files, _ := s.Disk(device).List()
		for _, file := range files {
			if content, _ := s.Disk(device).ReadFile(file.Name); bytes.Contains(content, s.FirstBody(deleted)) {
				anywhere, inBundle = true, strings.HasSuffix(file.Name, ".bundle")
			}
		}
		return anywhere, inBundle
	}
	s.RunFor(2 * time.Minute) // idle air fills every disk, and the copies settle
	for device := range s.Devices() {
		s.Play(device, scenario.Kill)
		if bodies, _ := store.BodyFiles(s.Disk(device)); len(bodies) < notes {
			t.Errorf("device %d has %d notes after the cut", device, len(bodies))
		}
		s.Play(device, scenario.Start)
	}
	if _, inBundle := onDisk(0); !inBundle {
		t.Fatal("the owner has not bundled the note")
	}
	s.RunFor(10 * time.Second)
	s.Expect(s.Delete(0, 0, deleted), record.Saved)
	s.RunFor(30 * time.Second)
	for device := range s.Devices() {
		if anywhere, _ := onDisk(device); anywhere {
			t.Errorf("device %d still has the deleted bytes", device)
		}
	}
	s.End()
}

// An earlier release stored every body plain.
func TestABodyThatIsStoredPlainTravelsPacked(t *testing.T) {
	t.Parallel()
	const layerBytes, reader = 100_000, 2
	sc := simtest.Row(3, simtest.Together, layerBytes)
	sc.Packs = 11
	s := simtest.BeginOnDemand(t, sc)
	for holder := range reader {
		s.Play(holder, scenario.Kill)
		files, _ := store.BodyFiles(s.Disk(holder))
		content, _ := s.Disk(holder).ReadFile(files[0].Name)
		packed, _ := item.Parse(content)
		plain := packed.Plain().Bytes
		name := strings.Replace(files[0].Name, fmt.Sprintf("_%d_", len(content)), fmt.Sprintf("_%d_", len(plain)), 1)
		if err := errors.Join(s.Disk(holder).Remove(files[0].Name), s.Disk(holder).WriteFile(name, plain)); err != nil {
			t.Fatal(err)
		}
		s.Play(holder, scenario.Start)
	}
	s.RunFor(10 * time.Second)
	for device, isPacked := range []bool{false, false, true} {
		if got := s.Get(device, 0).ReadResult.Sealed; got.PackedBytes() > 0 != isPacked || !bytes.Equal(got.Body(), s.FirstBody(0)) {
			t.Errorf("device %d stores %d bytes, and gives %d", device, len(got.Stored), len(got.Body()))
		}
	}
	s.End()
}
