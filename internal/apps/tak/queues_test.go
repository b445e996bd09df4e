package tak

import (
	"testing"
	"time"
)

// Bug 1336.
func TestAReportThatHasWaitedDisputesNothingThatItsPhoneHasSaid(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew, chief := s[0].connectAs("Crew"), s[0].connectAs("Chief")
	crew.say(s, marker("house", "NEW", time.Now()), marker("road", "SHUT", time.Now()))
	crew.say(s, report("phone-Crew", "Crew"))
	s[0].hangUp(crew)
	chief.say(s, marker("shed", "GAS", time.Now()))
	now := time.Now()
	s[0].connect().say(s, reportAt("phone-Crew", "Crew", now.Add(-time.Minute)), marker("house", "CLEAR", now), deletion("road", now), marker("shed", "CLEAR", now))
	s[1].draws("house", "CLEAR")
	s[1].draws("road")
	s[1].draws("shed", "CLEAR", "GAS")
}

// Bug 1337.
func TestACancellationAheadOfItsPhonesReportEndsItsEmergency(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew := s[0].connectAs("Crew")
	crew.say(s, emergency("sos", "TRAPPED", time.Now()))
	s[0].hangUp(crew)
	s[0].connectAs("Chief").say(s, marker("shed", "GAS", time.Now()))
	time.Sleep(ageError)
	s[0].connect().say(s, cancellation("sos", time.Now()), marker("shed", "CLEAR", time.Now().Add(-time.Minute)), report("phone-Crew", "Crew"))
	s[1].draws("sos")
	s[1].draws("shed", "CLEAR", "GAS")
}

// Bug 1339.
func TestAnEditInABacklogOfReportsReplacesNothingShownSince(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connectAs("Chief").say(s, marker("house", "GAS", time.Now()))
	crew := s[0].connectAhead("Crew", -time.Hour)
	crew.see("house", "GAS")
	crew.settle()
	made := time.Now().Add(-30 * time.Minute)
	crew.say(s, reportAt("phone-Crew", "Crew", made.Add(-10*time.Minute)), reportAt("phone-Crew", "Crew", made), marker("house", "CLEAR", made))
	s[1].draws("house", "CLEAR", "GAS")
}

// Bug 1340.
func TestALiveEditAfterALateFirstReportIsNotDisputed(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connectAs("Chief").say(s, marker("house", "UNSEARCHED", time.Now()))
	crew := s[0].connectAhead("Crew", -time.Minute)
	crew.see("house", "UNSEARCHED")
	crew.say(s, marker("house", "CLEAR", time.Now()))
	s[1].draws("house", "CLEAR")
	crew.say(s, report("phone-Crew", "Crew"))
	s[1].draws("house", "CLEAR")
}

// Bug 1337.
func TestACancellationLongAheadOfItsPhonesReportIsDisputedUntilItIsSentAgain(t *testing.T) {
	s := newStations(t, "ada", "bo")
	crew := s[0].connectAs("Crew")
	crew.say(s, emergency("sos", "TRAPPED", time.Now()))
	s[0].hangUp(crew)
	time.Sleep(ageError)
	waiting := []string{cancellation("sos", time.Now()), marker("shed", "CLEAR", time.Now())}
	s[0].connectAs("Chief").say(s, marker("shed", "GAS", time.Now()))
	crew = s[0].connect()
	crew.say(s, waiting...)
	crew.see("shed", "GAS")
	crew.say(s, report("phone-Crew", "Crew"))
	s[1].draws("sos", "TRAPPED")
	crew.hear("TRAPPED", "cancelled")
	crew.say(s, cancellation("sos", time.Now()))
	s[1].draws("sos")
	s[1].draws("shed", "CLEAR", "GAS")
	crew.see("sos", "b-a-o-can")
}

// Bug 1339. Nothing ahead of the edits shows that the reports are late.
func TestTheEditsInABacklogReplaceNothingShownSince(t *testing.T) {
	s := newStations(t, "ada", "bo")
	chief, scout := s[0].connectAs("Chief"), s[1].connectAs("Scout")
	chief.say(s, marker("house", "GAS", time.Now()))
	scout.say(s, emergency("sos", "TRAPPED", time.Now()), marker("shed", "GAS", time.Now()))
	crew := s[0].connectAhead("Crew", -time.Hour)
	for _, uid := range []string{"house", "sos", "shed"} {
		crew.see(uid, "")
	}
	made := time.Now().Add(-time.Hour)
	crew.say(s, marker("house", "SEARCHING", made), marker("house", "CLEAR", made), deletion("sos", made), marker("shed", "CLEAR", made))
	scout.hear(`"shed"`, "CLEAR", "GAS")
	scout.say(s, marker("shed", "AIRED", time.Now()))
	crew.say(s, reportAt("phone-Crew", "Crew", made), report("phone-Crew", "Crew"))
	s[1].draws("house", "CLEAR", "GAS")
	s[1].draws("sos", "TRAPPED")
	s[1].draws("shed", "AIRED")
	crew.see("house", "GAS")
	crew.see("sos", "TRAPPED")

	scout.hear("TRAPPED", "deleted")
	scout.say(s, cancellation("sos", time.Now()))
	s[0].draws("sos")
}

// Bug 1339. A phone whose clock is an hour slow sends the same.
func TestABacklogThatIsCutOffReplacesNothingShownSince(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connectAs("Chief").say(s, marker("house", "GAS", time.Now()))
	crew := s[0].connectAhead("Crew", -time.Hour)
	crew.see("house", "GAS")
	crew.say(s, marker("house", "CLEAR", time.Now().Add(-time.Hour)))
	s[0].hangUp(crew)
	s[1].draws("house", "CLEAR", "GAS")
}

// Bug 1360.
func TestABacklogThatGoesOnInANewSessionReplacesNothingShownSince(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[0].connectAs("Chief").say(s, marker("house", "GAS", time.Now()))
	began := time.Now().Add(-time.Hour)
	backlog := func(from, to time.Duration) (reports []string) {
		for after := from; after <= to; after += time.Minute {
			reports = append(reports, reportAt("phone-Crew", "Crew", began.Add(after)))
		}
		return reports
	}
	crew := s[0].connectAhead("Crew", -time.Hour)
	crew.see("house", "GAS")
	crew.say(s, backlog(time.Minute, 5*time.Minute)...)
	s[0].hangUp(crew)
	s[0].connect().say(s, append(backlog(6*time.Minute, 9*time.Minute), marker("house", "CLEAR", began.Add(9*time.Minute)))...)
	s[1].draws("house", "CLEAR", "GAS")
}

// Bug 1384.
func TestAWordThatABacklogHasDisputedStaysBelowAThirdClientsCorrection(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].connectAs("Chief").say(s, marker("house", "CLEAR", time.Now()))
	crew, scout := s[0].connectAhead("Crew", -time.Hour), s[1].connectAs("Scout")
	crew.see("house", "CLEAR")
	crew.say(s, marker("house", "SEARCHING", time.Now().Add(-time.Hour)))
	scout.hear("SEARCHING", "CLEAR")
	scout.say(s, marker("house", "GAS", time.Now()))
	crew.say(s, report("phone-Crew", "Crew"))
	if stands := remarksOf(s[1].server.shared.stands("house").event); stands != "GAS" {
		t.Errorf("%s stands", stands)
	}
}
