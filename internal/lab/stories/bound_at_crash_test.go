package stories

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/storage/store"
)

func TestACrashJustAfterACopyCameBendsNoOthersLowerBound(t *testing.T) { // bug 1453
	t.Parallel()
	begin(t, crew(5, 1000)).jumpAfterALowerBound(func() {})
}

func TestALostLogBendsNoOthersLowerBound(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(5, 1000))
	s.jumpAfterALowerBound(func() {
		s.RunFor(10 * time.Second)
		s.Play(backup, scenario.Kill)
		s.Spoil(backup, "log", true)
		s.setClock(backup, 100*time.Hour)
		s.Play(backup, scenario.Start)
	})
}

// The log is put back as a crash leaves it between the body's file and its entry.
func TestACrashBeforeTheLogHasACopyBendsNoOthersLowerBound(t *testing.T) {
	t.Parallel()
	for _, role := range []store.Role{store.Pinned, store.Pending} {
		t.Run(role.String(), func(t *testing.T) {
			s := begin(t, crew(5, 1000))
			log, err := s.Disk(backup).ReadFile("log")
			if err != nil {
				t.Fatal(err)
			}
			s.jumpAfterALowerBound(func() {
				s.Play(backup, scenario.Kill)
				files, _ := store.BodyFiles(s.Disk(backup))
				edit := slices.MaxFunc(files, func(a, b store.BodyFile) int { return cmp.Compare(a.Version, b.Version) })
				if role != edit.Role {
					err = s.Disk(backup).Rename(edit.Name, strings.TrimSuffix(edit.Name, edit.Role.String())+role.String())
				}
				if err := errors.Join(err, s.Disk(backup).WriteFile("log", log)); err != nil {
					t.Fatal(err)
				}
				s.setClock(backup, 100*time.Hour)
				s.Play(backup, scenario.Start)
			})
		})
	}
}

func (s story) jumpAfterALowerBound(before func()) {
	s.RunFor(20 * time.Second)
	edit := s.Edit(owner, note)
	edit.WriteRequest.Trust = history.SetBack
	s.Expect(edit, record.Saved)
	s.RunFor(300 * time.Millisecond)
	before()
	s.restartWithClock(100*time.Hour, colleague, newcomer, spare)
	s.RunFor(time.Minute)
	if got := s.Get(owner, note).ReadResult; got.Age > 2*time.Minute || !got.AgeAtLeast {
		s.T.Errorf("its owner gives an age of %v, with %+v", got.Age, got.Caveats)
	}
	s.EndTogether()
}
