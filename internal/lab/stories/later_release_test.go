package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// The numbers of a link's messages, which no release changes.
const linkHello, linkStanding, linkNotices, linkCustody wire.Kind = 1, 3, 4, 11

const unknown = 120 // as a kind, an op or a tag

// addition turns a message of this release into those of a later one.
type addition func(m wire.Message, onLink bool) []wire.Message

// speakAsLater has some devices' frames and packets come as from a later release. It counts those that had room for that.
func (s story) speakAsLater(add addition, devices ...int) (frames, packets *int) {
	frames, packets = new(int), new(int)
	s.Drop = func(frame medium.Delivery, to int) bool {
		if !slices.Contains(devices, frame.From) {
			return false
		}
		h, messages := s.open(frame.Bytes)
		var later wire.Writer
		for m := range wire.AllMessages(messages) {
			for _, m := range add(m, false) {
				later.Message(m)
			}
		}
		if len(frame.Bytes)+len(later)-len(messages) > wire.MaxFrameBytes {
			return false
		}
		s.Overhear(to, wire.NewCipher(s.Identities[owner].RadioKey, h.From, h.Counter-1).Seal(h.Stamp, later))
		*frames++
		return true
	}
	s.Rewrite = func(from int, packet []byte) []byte {
		if !slices.Contains(devices, from) {
			return packet
		}
		r := wire.NewReader(packet)
		if r.Age(time.Millisecond); r.Uint(1<<32) > 0 { // the header
			r.Age(time.Millisecond)
		}
		later := wire.Writer(slices.Clone(packet[:len(packet)-r.Len()]))
		for r.More() {
			for _, m := range add(r.Message(len(packet)), true) {
				later.Message(m)
			}
		}
		*packets++
		return later
	}
	return frames, packets
}

// within puts further fields into a message's payload, after so many bytes, beside any that stand there.
func within(m wire.Message, at int, fields field.List) wire.Message {
	w, r := wire.Writer(slices.Clone(m.Payload[:at])), wire.NewReader(m.Payload[at:])
	w.Further(fields + r.SkipFurther())
	m.Payload = append(w, r.Rest()...)
	return m
}

// inside adds to the first notice, to custody's message or to a hello, if the message is one of those.
func inside(m wire.Message, onLink bool, fields field.List) wire.Message {
	switch {
	case onLink && m.Kind == linkNotices, !onLink && (m.Kind == wire.Notices || m.Kind == wire.Custody):
		return within(m, 0, fields)
	case onLink && m.Kind == linkHello:
		return within(m, 1, fields)
	case onLink && m.Kind == linkCustody:
		r := wire.NewReader(m.Payload)
		r.Age(time.Millisecond)
		return within(m, len(m.Payload)-r.Len(), fields)
	}
	return m
}

func everywhere(m wire.Message, onLink bool) []wire.Message {
	fields := field.List("").With(unknown, "later")
	m = inside(m, onLink, fields)
	m.Fields = fields + m.Fields
	return []wire.Message{{Kind: unknown, Payload: []byte("x")}, m}
}

func TestWhatALaterReleaseAddsToAnyMessageIsSkipped(t *testing.T) {
	t.Parallel()
	s := busyCrew(t)
	frames, _ := s.speakAsLater(everywhere, upTo(0, s.Devices())...)
	if s.sendEveryKind(); *frames < 100 {
		t.Errorf("only %d frames were added to", *frames)
	}
	s.Play(backup, scenario.Kill) // it has become the owner's twin
	s.RunFor(time.Minute)
	write := s.Save(owner, 1)
	s.RunFor(10 * time.Second)
	s.expectToRead(write, upTo(colleague, s.Devices())...)
	s.Close()
}

func TestWhatALaterReleaseAddsOnALinkIsSkipped(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 300, 20_000)
	base := addBase(sc, westVan)
	s := begin(t, sc)
	_, packets := s.speakAsLater(everywhere, upTo(0, s.Devices())...)
	s.Reset(s.Paths...)
	s.RunFor(time.Second)
	s.awaitLinks()
	for n := range s.Items {
		write := s.Save(owner, n)
		s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
		s.RunFor(time.Minute)
		s.expectToRead(write, owner, eastReader, base)
	}
	for device := range s.Devices() {
		if refused := s.Status(device).Counters["links_refused"]; refused > 0 || *packets < 100 {
			t.Errorf("device %d refused %d links, and %d packets were added to", device, refused, *packets)
		}
	}
	s.End()
}

// essentials are the ways of saying that a message must be understood.
var essentials = map[string]func(m wire.Message, onLink bool) wire.Message{
	"a kind": func(m wire.Message, _ bool) wire.Message { m.Kind = field.Must | unknown; return m },
	"a field of the message": func(m wire.Message, _ bool) wire.Message {
		m.Fields = m.Fields.With(field.Must|unknown, "")
		return m
	},
	"a field within it": func(m wire.Message, onLink bool) wire.Message {
		return inside(m, onLink, field.List("").With(field.Must|unknown, ""))
	},
}

// The news of a write, and the states that would show it to be lacking, are in a form that this release cannot read.
// One device hears that, and another only through it. Both have the version before.
func TestNewsThatMustBeUnderstoodAndIsNotStopsTheServingOfOldCopies(t *testing.T) {
	t.Parallel()
	for name, essential := range essentials {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := crew(2, 300)
			near, far := addCrew(sc, 1, mobility.Point{X: 90})[0], addCrew(sc, 1, mobility.Point{X: 190})[0]
			s := beginUnder(t, "lru", sc)
			s.Get(near, note)
			s.Get(far, note)
			s.speakAsLater(func(m wire.Message, onLink bool) []wire.Message {
				switch m.Kind {
				case wire.Notices, wire.Level, wire.Answered, wire.Found:
					m = essential(m, onLink)
				}
				return []wire.Message{m}
			}, owner, backup)
			later := s.Drop
			s.Drop = func(frame medium.Delivery, to int) bool { return to >= near && later(frame, to) }
			write := s.Save(owner, note)
			s.RunFor(61 * time.Second)
			for range 6 {
				for _, device := range []int{near, far} {
					if read := s.Read(device, device, note); s.Expect(read, record.OK, record.CatchingUp, record.NoHolder).Outcome == record.OK && read.Version != write.Version {
						t.Fatalf("at %v, device %d served the old version", s.Now(), device)
					}
				}
				s.RunFor(10 * time.Second)
			}
			if !s.risks(near, "Upgrade Cairn on this device") {
				t.Errorf("the risks are %q", s.Status(near).Risks)
			}
			s.Drop = nil
			s.RunFor(61 * time.Second)
			if s.expectToRead(write, near, far); s.risks(near, "Upgrade") {
				t.Errorf("the risks are still %q", s.Status(near).Risks)
			}
			s.End()
		})
	}
}

func TestALinkWhoseNewsMustBeUnderstoodAndIsNotClosesAndLosesNone(t *testing.T) {
	t.Parallel()
	for name, essential := range essentials {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := onDemand(t, twoSites(simtest.Together, 300))
			s.Get(eastReader, note)
			s.speakAsLater(func(m wire.Message, onLink bool) []wire.Message {
				if onLink && m.Kind == linkNotices {
					m = essential(m, onLink)
				}
				return []wire.Message{m}
			}, westVan)
			write := s.Save(owner, note)
			s.Within(10*time.Second, "the link is refused", func() bool { return s.Status(eastVan).Counters["links_refused"] > 0 })
			if s.RunFor(30 * time.Second); s.listedAt(eastVan, note) >= write.Version {
				t.Error("the notice was taken")
			}
			s.Rewrite = nil
			s.awaitNews(20*time.Second, eastReader, write)
			s.expectToRead(write, eastReader)
			s.End()
		})
	}
}

func TestAnOfferThatMustBeUnderstoodAndIsNotSavesNothing(t *testing.T) {
	t.Parallel()
	for name, essential := range essentials {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := begin(t, crew(3, 300))
			s.speakAsLater(func(m wire.Message, onLink bool) []wire.Message {
				if m.Kind == wire.Custody {
					m = essential(m, onLink)
				}
				return []wire.Message{m}
			}, owner)
			if s.Expect(s.Edit(owner, note), record.NotSaved); !s.risks(backup, "Upgrade Cairn on this device") {
				t.Errorf("the risks are %q", s.Status(backup).Risks)
			}
			s.Drop = nil
			s.EndTogether()
		})
	}
}

// The later release runs at the west end of a chain of hops, a link and more hops.
func TestStatusNamesTheDevicesThatAreBehind(t *testing.T) {
	t.Parallel()
	s := onDemand(t, twoSites(simtest.Hop, 300))
	behind := func(device int) []string { return s.Status(device).Releases.Behind }
	if s.RunFor(time.Minute); len(behind(eastVan)) > 0 {
		t.Errorf("among equals, %q are behind", behind(eastVan))
	}
	s.speakAsLater(func(m wire.Message, _ bool) []wire.Message {
		if m.Kind == wire.Presence && m.Fields != "" {
			m.Fields = field.List("").With(1, string([]byte{wire.Release + 1}))
		}
		return []wire.Message{m}
	}, owner)
	s.Play(owner, scenario.Kill, scenario.Start)
	for _, device := range []int{backup, westVan, eastVan} {
		s.Within(time.Minute, fmt.Sprint("device ", device, " knows that it is behind"), func() bool {
			return s.Status(device).Releases.Latest == wire.Release+1 && slices.Contains(behind(device), s.Identities[device].Device)
		})
	}
	if named := func(device int) bool { return slices.Contains(behind(backup), s.Identities[device].Device) }; named(owner) || !named(colleague) {
		t.Errorf("%q are behind", behind(backup))
	}
	s.Drop = nil
	s.Play(owner, scenario.Kill, scenario.Start)
	s.Within(time.Minute, "its next run counts", func() bool { return len(behind(westVan))+len(behind(eastVan)) == 0 })
	s.End()
}
