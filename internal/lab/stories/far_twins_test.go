package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
)

func TestTwinsSeveralHopsApartAtASiteWithNoLinkNoticeEachOther(t *testing.T) {
	t.Parallel()
	const twin = 15 // five hops from the owner
	sc := simtest.Row(twin+1, simtest.Hop/3, 1000)
	sc.Seed = seed
	s := onDemand(t, sc)
	seesTwin := func(device int) bool {
		return slices.ContainsFunc(s.Status(device).Risks, func(risk string) bool { return strings.Contains(risk, "this one's name") })
	}
	s.RunFor(time.Minute)
	s.become(twin, owner)
	begun := s.Now()
	s.Within(3*time.Minute, "both report it", func() bool { return s.Now()%time.Second == 0 && seesTwin(owner) && seesTwin(twin) })
	t.Logf("noticed after %v", s.Now()-begun)
	s.Expect(s.Edit(owner, 0), record.NotSaved)
	s.Play(twin, scenario.Kill)
	s.RunFor(2 * time.Minute)
	s.Save(owner, 0)
	s.End()
}

func (s story) tellsOfTwins(frame medium.Delivery, _ int) bool {
	_, messages := s.open(frame.Bytes)
	for kind, payload := range wire.Messages(messages) {
		if kind == wire.FarTwins && len(payload) > 0 {
			return true
		}
	}
	return false
}
