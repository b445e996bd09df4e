package stories

import (
	"errors"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/replica/bases"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/retirement"
)

// Bug 3341.
func TestAnOrderIncludesADraftThatMayHaveBeenSigned(t *testing.T) {
	t.Parallel()
	const edited, other, oldDisk = 0, 1, 1
	sc := crewAndBases(simtest.Together, notes(2, 500)...)
	s := beginWithBases(t, sc)
	s.Play(oldDisk, scenario.Kill)
	edit := s.Save(owner, edited)
	s.RunFor(20 * time.Second)
	s.awaitBases()
	first := s.draft(core.Retiring{Prefix: sc.Items[edited].Name})

	atMate, err := s.PlanRetirement(secondBase, core.Retiring{Final: true})
	if err != nil {
		t.Fatal(err)
	}
	if s.Within(time.Minute, "the other base's draft ends", func() bool { return atMate.Done }); !errors.Is(atMate.Err, bases.ErrAtMate) {
		t.Errorf("the other base drafts a rival: %v", atMate.Err)
	}
	second := s.draft(core.Retiring{Prefix: sc.Items[other].Name})
	earlier, _ := retirement.Decode(first.Text)
	if later, _ := retirement.Decode(second.Text); second.Versions != 1 || !later.Includes(earlier.ID) {
		t.Errorf("the second draft is %+v", second)
	}

	s.Play(crewVan, scenario.Unlink)
	s.Play(owner, scenario.Kill)
	s.Play(3, scenario.Kill)
	s.Play(crewVan, scenario.Kill)
	for _, d := range []core.Draft{first, second} {
		if err := s.GiveOrder(2, s.Office.SignOrder(d.Text)); err != nil {
			t.Fatal(err)
		}
		s.RunFor(10 * time.Second)
	}
	s.Play(oldDisk, scenario.Start)
	s.RunFor(20 * time.Second)
	if read := s.Await(s.Read(oldDisk, 2, edited)); read.Outcome == record.OK && read.Version < edit.Version {
		t.Error("the version before the edit is served again")
	}
	for _, device := range []int{owner, 3, crewVan} {
		s.Play(device, scenario.Start)
	}
	s.Play(crewVan, scenario.Relink)
	s.RunFor(time.Minute)
	s.expectLatest(edit, 2, oldDisk)
	s.EndTogether()
}
