package core_test

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

const owner, backup, reader, other = 0, 1, 2, 3

// ask reads item 0 with a changed request, which the checker does not see, and says how long it took.
func ask(s simtest.Script, device int, change func(*core.ReadRequest)) (core.ReadResult, time.Duration) {
	c, began := s.Read(device, device, 0), s.Now()
	c.Unrecorded = true
	change(&c.ReadRequest)
	return s.Await(c).ReadResult, s.Now() - began
}

func restart(s simtest.Script, device int) {
	s.T.Helper()
	s.Play(device, scenario.Kill, scenario.Start)
	s.Within(5*time.Second, "the device is level", func() bool { return s.Status(device).Level })
}

func TestARefusalGivesItsReasonInTime(t *testing.T) {
	for reason, change := range map[string]func(*core.ReadRequest){
		core.UnknownItem: func(r *core.ReadRequest) { r.Name = "no/such/note" },
		core.OnlyOlder:   func(r *core.ReadRequest) { r.Min = item.MaxVersion },
		core.NoHolder:    func(*core.ReadRequest) {},
	} {
		sc := simtest.Row(4, simtest.Together, 5000)
		sc.Faults = []scenario.Fault{{Kind: scenario.Mute, Device: owner}, {Kind: scenario.Mute, Device: backup}}
		got, took := ask(simtest.Begin(t, sc), reader, change)
		if got.Sealed != nil || got.Reason != reason || got.RetryAfter <= 0 || took > sc.ReadDeadline()+100*time.Millisecond {
			t.Errorf("want %s, got %+v after %v", reason, got, took)
		}
	}
}

func TestAReadThatMayNotWaitIsAnsweredFromThisDevice(t *testing.T) {
	s := simtest.BeginOnDemand(t, simtest.Row(3, simtest.Hop, 50_000))
	noWait := func(r *core.ReadRequest) { r.Wait = 0 }
	if got, took := ask(s, reader, noWait); got.Sealed != nil || took > 50*time.Millisecond {
		t.Errorf("with no copy: %+v after %v", got, took)
	}
	s.Get(reader, 0)
	if got, took := ask(s, reader, noWait); got.Sealed == nil || took > 50*time.Millisecond {
		t.Errorf("with a copy: %+v after %v", got, took)
	}
	s.End()
}

func TestADeviceThatStartsAloneAnswersOnlyReadsWithAFloor(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(2, simtest.Together, 5000))
	s.Place(backup, simtest.Away)
	s.Play(backup, scenario.Kill, scenario.Start)
	if got, _ := ask(s, backup, func(r *core.ReadRequest) { r.HasFloor = false }); got.Reason != core.CatchingUp {
		t.Errorf("with no floor: %+v", got)
	}
	if s.Get(backup, 0); !s.Node(backup).List(s.Clock(backup), core.Query{}).Behind() {
		t.Error("a catalog that was compared with no other is not called behind")
	}
	s.End()
}

func TestASupersededCopyIsServedOnlyOnRequest(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(3, simtest.Hop, 50_000))
	old := item.Version(s.Get(reader, 0).Version)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == reader && len(frame.Bytes) > 1000 } // news passes, pieces do not
	saved := item.Version(s.Expect(s.Write(owner, owner, 0, 50_000), record.Saved).Version)
	s.RunFor(10 * time.Second)

	s.Expect(s.Read(reader, reader, 0), record.OnlyOlder, record.ChannelBusy)
	if got, _ := ask(s, reader, func(r *core.ReadRequest) { r.OlderOK = true }); got.Sealed == nil || got.Sealed.Version != old || got.SupersededBy != saved {
		t.Errorf("with older=ok: %+v", got)
	}
	if got, _ := ask(s, reader, func(r *core.ReadRequest) { r.OlderOK, r.Min = true, saved }); got.Sealed != nil {
		t.Errorf("older=ok went below the floor: %+v", got)
	}
	if _, copies := s.Node(reader).Copies(s.Clock(reader)); len(copies) > 0 {
		t.Errorf("it lists %+v as copies", copies)
	}
	s.Drop = nil
	s.Within(time.Minute, "the copy is brought up to date", func() bool { return len(s.Holders(0, uint64(saved))) == 3 })
	s.End()
}

func TestCheckedTellsNoChangeFromNoNews(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(3, simtest.Together, 500))
	s.RunFor(5 * time.Minute)
	if got := s.Get(reader, 0).ReadResult; got.Age < 5*time.Minute || got.Checked > 20*time.Second {
		t.Errorf("beside the owner: age %v, checked %v ago", got.Age, got.Checked)
	}
	s.Place(owner, simtest.Away)
	s.RunFor(5 * time.Minute)
	if got := s.Get(reader, 0).ReadResult; got.Checked < 5*time.Minute || got.Checked > 6*time.Minute {
		t.Errorf("5 minutes after the owner left: checked %v ago", got.Checked)
	}
	s.End()
}

func TestReadsBeyondTheLimitAreRefusedAtOnce(t *testing.T) {
	s := simtest.BeginOnDemand(t, simtest.Row(3, simtest.Hop, 50_000))
	var calls []*sim.Call
	for range core.MaxWaitingReads + 1 {
		calls = append(calls, s.Read(reader, reader, 0))
	}
	if s.RunFor(40 * time.Millisecond); calls[core.MaxWaitingReads].Outcome != record.ChannelBusy || !calls[core.MaxWaitingReads].Done {
		t.Errorf("the read beyond the limit: %+v", calls[core.MaxWaitingReads].Op)
	}
	for _, c := range calls[:core.MaxWaitingReads] {
		s.Expect(c, record.OK)
	}
	s.End()
}

func TestACancelledReadFreesItsPlace(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(3, simtest.Hop, 50_000))
	const firstID = 1 << 40
	for id := range uint64(core.MaxWaitingReads) {
		s.Node(reader).Read(s.Clock(reader), firstID+id, core.ReadRequest{Owner: "nobody", Name: "nothing", Min: 1, Wait: time.Minute})
	}
	for id := range uint64(core.MaxWaitingReads) {
		s.Node(reader).CancelRead(firstID + id)
	}
	if results := s.Node(reader).Step(s.Clock(reader)).Reads; len(results) > 0 {
		t.Errorf("cancelled reads were answered: %+v", results[0])
	}
	s.Get(reader, 0)
}
