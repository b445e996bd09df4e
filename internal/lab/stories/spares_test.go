package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// settledCrew has six devices that have stood together for long enough to be companions. The first owns the maps.
func settledCrew(t *testing.T, maps int) story {
	t.Helper()
	sc := crew(6)
	addMaps(sc, owner, maps)
	s := begin(t, sc)
	s.RunFor(time.Minute)
	return s
}

// waryCrew is a settledCrew whose last device, which held nothing, has lost its disk.
func waryCrew(t *testing.T, maps int) story {
	t.Helper()
	s := settledCrew(t, maps)
	s.Play(5, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(20 * time.Second)
	return s
}

func (s story) sentBytes(device int) int { return int(s.Status(device).Counters["sent_whole_bytes"]) }

func (s story) backupsIn(devices int) (backups int) {
	for device := range devices {
		backups += s.Status(device).Backups
	}
	return backups
}

func TestSparesOfAMissingCompanionShortenTheRepair(t *testing.T) {
	const maps, leftBare = 30, 17 // 14 s of the channel
	s := waryCrew(t, maps)
	s.Play(backup, scenario.Kill)
	s.RunFor(40 * time.Second)
	spared := s.sentBytes(owner)
	if want := (maps - leftBare) * mapBytes; spared < want || spared > want*5/4 {
		t.Fatalf("the owner sent %d bytes of spares, want about %d", spared, want)
	}
	if made := s.Counters()["backups_made"]; made > 0 {
		t.Errorf("%d backups were made for a device that was only out of reach", made)
	}

	s.Play(backup, scenario.Wipe, scenario.Start)
	s.Within(30*time.Second, "every map has a backup", func() bool { return s.backupsIn(6) == maps })
	if repaired := s.sentBytes(owner) - spared; repaired > (leftBare+2)*mapBytes {
		t.Errorf("the repair took %d bytes, though only %d maps had no spare", repaired, leftBare)
	}
	s.EndTogether()
}

func TestNoSparesAreMadeWhereARepairWouldHaveTime(t *testing.T) {
	for name, s := range map[string]story{"little is shared": waryCrew(t, 15), "no disk has been lost": settledCrew(t, 30)} {
		s.Play(backup, scenario.Kill)
		s.RunFor(3 * time.Minute)
		if sent := s.sentBytes(owner); sent > 0 {
			t.Errorf("%s, yet the owner sent %d bytes", name, sent)
		}
		s.Play(backup, scenario.Start)
		s.EndTogether()
	}
}

func TestSparesStopWhenTheCompanionIsBack(t *testing.T) {
	s := waryCrew(t, 34)
	s.Play(backup, scenario.Mute)
	s.Within(20*time.Second, "the first spare is made", func() bool { return s.Counters()["spares_made"] > 0 })
	s.Play(backup, scenario.Unmute)
	s.RunFor(time.Minute)
	if made := s.Counters()["spares_made"]; made > 6 {
		t.Errorf("%d spares were made, most of them after the backup was in reach again", made)
	}
	s.EndTogether()
}

func TestAnOverheardRepairIsNotSentAgain(t *testing.T) {
	const maps = 10
	s := settledCrew(t, maps)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(30*time.Second, "the owner has its maps again", func() bool { return s.Status(backup).Counters["backups_made"] == maps })
	s.RunFor(20 * time.Second)

	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(30*time.Second, "they have new backups", func() bool { return s.Status(owner).Counters["backups_made"] == maps })
	if sent := s.sentBytes(owner); sent > maps*mapBytes/2 {
		t.Errorf("the second repair took %d bytes, though the crew had overheard the first", sent)
	}
	s.EndTogether()
}
