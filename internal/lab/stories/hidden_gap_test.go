package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/wire"
)

// withoutNews is a Drop that takes the news out of a frame, and lets the rest cross.
func (s story) withoutNews(frame medium.Delivery, to int) bool {
	h, messages := s.open(frame.Bytes)
	var rest wire.Writer
	for m := range wire.AllMessages(messages) {
		if m.Kind != wire.Notices && m.Kind != wire.Pages && m.Kind != wire.Found {
			rest.Message(m)
		}
	}
	s.Overhear(to, wire.NewCipher(s.Identities[owner].RadioKey, h.From, h.Counter-1).Seal(h.Stamp, rest))
	return true
}

// Bug 1427. Two devices have the colleague's name, and only the reader and its mate hear both. One has an edit, whose notices are lost.
func TestADeviceBetweenTwinsServesNoOldCopy(t *testing.T) {
	t.Parallel()
	const twin, reader, mate = 3, 4, 5
	s := begin(t, crew(6, 3000))
	s.Expect(s.ReadPatiently(reader, note), record.OK)
	s.walk(hill, twin, reader, mate)
	s.become(twin, colleague)
	edit := s.Save(owner, note)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, to int) bool {
		apart := frame.From == colleague && to == twin || frame.From == twin && to == colleague
		return apart || frame.From == colleague && s.withoutNews(frame, to)
	}
	s.Place(colleague, beside(hill, colleague))
	s.expectNoneToServeOlder(edit, reader)
	s.Drop = nil
	s.Within(time.Minute, "the doubt has ended", func() bool { return !s.Status(reader).Behind })
}

// Bug 47. Each device of a row has old news that the one before it lacks, so the claim on the edit might be about just that.
// The news that flows back is let through one hop at a time, or never.
func TestNewsThatIsStuckBothWaysLeavesNoOldCopyServed(t *testing.T) {
	t.Parallel()
	const last, mate = 6, 7
	for _, eachHop := range []time.Duration{8 * time.Second, 15 * time.Second, time.Hour} {
		t.Run(fmt.Sprint(eachHop), func(t *testing.T) {
			sc := crew(mate+1, 3000)
			for device := colleague; device <= last; device++ {
				addItems(sc, device, "notes/", 1, 100)
			}
			s := begin(t, sc)
			s.Expect(s.ReadPatiently(last, note), record.OK)
			s.walk(hill, owner, backup)
			edit := s.Save(owner, note)
			for device := colleague; device <= last; device++ {
				s.Save(device, 1+device-colleague)
				s.RunFor(10 * time.Second)
				s.walk(siteAt(device), device)
			}
			s.walk(harbour, mate)
			s.RunFor(2 * time.Minute)
			met := s.Now()
			s.Drop = func(frame medium.Delivery, to int) bool {
				held := frame.From <= backup && to > backup || frame.From > to && s.Now() < met+time.Duration(1+last-frame.From)*eachHop
				return held && s.withoutNews(frame, to)
			}
			s.chain(upTo(0, last+1)...)
			s.expectNoneToServeOlder(edit, last)
		})
	}
}

// Bug 1427. Nobody hears both twins, so the reader's mate would answer a claim on the one with the other's word.
func TestADeviceBesideOneOfTwoTwinsServesNoOldCopy(t *testing.T) {
	t.Parallel()
	const twin, reader, mate = 3, 4, 5
	s := begin(t, crew(6, 3000))
	s.Expect(s.ReadPatiently(reader, note), record.OK)
	s.Expect(s.ReadPatiently(mate, note), record.OK)
	s.walk(hill, twin, reader, mate)
	s.become(twin, colleague)
	edit := s.Save(owner, note)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.RunFor(time.Minute)
	row := []int{colleague, reader, mate, twin}
	s.Drop = func(frame medium.Delivery, to int) bool {
		hops := slices.Index(row, frame.From) - slices.Index(row, to)
		return hops*hops > 1 || frame.From == colleague && s.withoutNews(frame, to)
	}
	s.RunFor(time.Minute)
	s.Place(colleague, beside(hill, colleague))
	s.expectNoneToServeOlder(edit, reader, mate)
}
