package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// The first bytes of custody's messages about displaced versions.
const opSummary, opNotices = 17, 18

// displaceNote has the owner write over a version that it has forgotten. Before that, it takes a snapshot of some other devices.
func (s story) displaceNote(snapshotted ...int) {
	for _, device := range snapshotted {
		s.Play(device, scenario.Kill, scenario.Snapshot, scenario.Start)
	}
	s.walk(hill, newcomer)
	s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Save(owner, note)
	s.walk(camp, owner, newcomer)
	s.RunFor(time.Minute)
}

// expectToBeTold waits until no listing of the devices is behind. One that is not must tell of the displaced version.
func (s story) expectToBeTold(within time.Duration, devices ...int) {
	s.T.Helper()
	s.Within(within, "readers are told of the displaced version", func() bool {
		all := true
		for _, device := range devices {
			page := s.Node(device).List(s.Clock(device), core.Query{})
			if !page.Behind() && page.Items[0].Displaced == 0 {
				s.T.Fatalf("at %v, device %d lists no displaced version, and is not behind", s.Now(), device)
			}
			if s.Status(device).Level && page.Items[0].Displaced == 0 {
				s.T.Fatalf("at %v, device %d would save writes, though its reads must wait", s.Now(), device)
			}
			all = all && !page.Behind()
		}
		return all
	})
}

// startAndRead starts devices on old or empty disks, and checks their listings and first reads.
func (s story) startAndRead(disk scenario.FaultKind, devices ...int) {
	s.T.Helper()
	var reads []*sim.Call
	for _, device := range devices {
		s.Play(device, scenario.Kill, disk, scenario.Start)
	}
	s.awaitLinks() // until then a device with no radio is alone
	for _, device := range devices {
		read := s.Read(device, device, note)
		read.ReadRequest.Wait, reads = time.Minute, append(reads, read)
	}
	s.expectToBeTold(time.Minute, devices...)
	for _, read := range reads {
		if s.Expect(read, record.OK).ReadResult.Displaced == 0 {
			s.T.Fatalf("by %v, a read has told of no displaced version", s.Now())
		}
	}
	s.RunFor(20 * time.Second)
}

// Bug 831.
func TestAStartIsBehindUntilItKnowsOfDisplacedVersions(t *testing.T) {
	t.Parallel()
	const second = newcomer + 1
	for name, lost := range map[string][]byte{"nothing lost": nil, "summaries lost": {opSummary}, "notices lost": {opNotices}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(second+1, 3000))
			s.displaceNote(colleague, second)
			for _, disk := range []scenario.FaultKind{scenario.Rollback, scenario.Wipe} {
				until := s.Now() + 25*time.Second
				s.Drop = func(frame medium.Delivery, _ int) bool { return s.Now() < until && s.carries(frame.Bytes, lost...) }
				s.startAndRead(disk, colleague, second)
			}
		})
	}
	t.Run("by a link", func(t *testing.T) {
		sc := crew(second, 3000)
		base := addBase(sc, colleague)
		s := begin(t, sc)
		s.displaceNote(base)
		s.startAndRead(scenario.Rollback, base)
		s.startAndRead(scenario.Wipe, base)
	})
}
