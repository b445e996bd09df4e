package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// Bugs 1201 and 2420. The third has no other room, and its partners' last beacons may be only a moment old.
func TestAThirdWhosePartnersHaveJustDiedDoesNotGiveWay(t *testing.T) {
	t.Parallel()
	const writer, itsBackup, notes, bytes = 3, 4, 4, 100_000
	for name, needRoom := range map[string]func(s story, reports []int){
		"to repairs": func(s story, _ []int) {
			s.Play(itsBackup, scenario.Kill, scenario.Wipe, scenario.Start)
			s.Disk(itsBackup).SetFull(true)
			s.RunFor(time.Minute)
		},
		"to writes": func(s story, reports []int) {
			s.Play(itsBackup, scenario.Kill)
			for _, n := range reports {
				s.Expect(s.Write(writer, writer, n, bytes), record.Saved, record.NotSaved, record.Unconfirmed)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sc := crew(3)
			sc.CopyBudgetBytes = 1_000_000
			addCrew(sc, 2, hill)
			addItems(sc, owner, "notes/", notes, bytes)
			reports := addItems(sc, writer, "reports/", 7, bytes)
			s := begin(t, sc)
			t.Cleanup(s.Close)
			s.Within(3*time.Minute, "the colleague is the third holder", func() bool { return s.Status(colleague).Backups == notes })
			s.RunFor(10 * time.Second)
			s.Play(owner, scenario.Kill)
			s.Play(backup, scenario.Kill)
			s.Place(writer, beside(camp, writer))
			s.Place(itsBackup, beside(camp, itsBackup))
			needRoom(s, reports)
			if s.Status(colleague).Backups == notes {
				t.Error("nothing has asked for its room")
			}
			for n := range notes {
				if len(s.Holds(colleague, n)) == 0 {
					t.Errorf("the last copy of note %d is gone", n)
				}
			}
		})
	}
}

// Bug 3361. The partners are heard, and hear no question. Kept copies can give way instead.
func TestAWriteDoesNotWaitForOneUnansweredThirdAfterAnother(t *testing.T) {
	t.Parallel()
	const writer, notes, bytes, opSurvey = 3, 40, 10_000, 10
	sc := crew(3)
	sc.CopyBudgetBytes = 3_000_000
	addCrew(sc, 2, hill)
	addItems(sc, owner, "notes/", notes, bytes)
	addItems(sc, writer, "maps/", 22, 100_000)
	reports := addItems(sc, writer, "reports/", 12, 2*bytes)
	for _, n := range reports {
		sc.Items[n].Exists = false
	}
	s := begin(t, sc)
	t.Cleanup(s.Close)
	s.Within(5*time.Minute, "the colleague is the third holder", func() bool { return s.Status(colleague).Backups == notes })
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to < colleague && (frame.From == writer || s.carries(frame.Bytes, opSurvey, opClaim))
	}
	s.walk(camp, writer)
	if _, err := s.Node(colleague).Keep(s.Clock(colleague), core.Selection{Prefix: "maps/"}); err != nil {
		t.Fatal(err)
	}
	s.RunFor(time.Minute)
	if saved := s.saveUntilRefused(reports); saved < len(reports) {
		t.Errorf("%d reports were saved, and the third uses %d bytes", saved, s.Status(colleague).UsedBytes)
	}
}

// Bug 3425. An owner that is heard may yet lack the body, as it does after a crash.
func TestAThirdGivesWayOnlyIfEachPartnerAtHandAnswers(t *testing.T) {
	t.Parallel()
	const writer, notes, bytes, opSurvey = 3, 4, 100_000, 10
	for _, ownerAnswers := range []bool{true, false} {
		sc := crew(3)
		sc.CopyBudgetBytes = 1_000_000
		addCrew(sc, 2, hill)
		addItems(sc, owner, "notes/", notes, bytes)
		reports := addItems(sc, writer, "reports/", 7, bytes)
		for _, n := range reports {
			sc.Items[n].Exists = false
		}
		s := begin(t, sc)
		t.Cleanup(s.Close)
		s.Within(3*time.Minute, "the colleague is the third holder", func() bool { return s.Status(colleague).Backups == notes })
		s.Drop = func(frame medium.Delivery, to int) bool {
			return to < colleague && frame.From == writer || to == owner && !ownerAnswers && s.carries(frame.Bytes, opSurvey)
		}
		s.walk(camp, writer)
		s.RunFor(10 * time.Second)
		for _, n := range reports {
			s.Expect(s.Write(writer, writer, n, bytes), record.Saved, record.NotSaved, record.Unconfirmed)
		}
		gone := 0
		for n := range notes {
			if len(s.Holds(colleague, n)) == 0 {
				gone++
			}
		}
		if gone > 0 != ownerAnswers {
			t.Errorf("%d thirds are gone, and the owner answers: %v", gone, ownerAnswers)
		}
	}
}
