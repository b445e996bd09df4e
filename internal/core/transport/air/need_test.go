package air

import (
	"testing"
	"time"
)

// backlog is the need of repairs that take so much of the channel, and are due in a minute.
func (c *channel) backlog(air time.Duration) Need {
	s, by := c.stations[0], c.now+time.Minute
	return Need{s.RepairGrade(c.now, by), int(air / s.frameTime), c.now, by}
}

// overdue is a need of so many frames that has had most of its time.
func (c *channel) overdue(grade Grade, frames int) Need {
	return Need{grade, frames, c.now - 4*time.Second, c.now + time.Second}
}

func (c *channel) makesRoom(station int) bool {
	return c.stations[station].reserved(c.now, worthy) > c.now
}

func TestANeedIsKnownAsFarAsItMustBeAndLapses(t *testing.T) {
	for name, tc := range map[string]struct {
		need func(*channel) Need
		hops int
	}{
		"a write with time to spare": {func(c *channel) Need { return WriteNeed(1, 50, c.now, c.now+time.Minute) }, 0},
		"a few repairs":              {func(c *channel) Need { return c.backlog(3 * time.Second) }, 0},
		"a late write":               {func(c *channel) Need { return c.overdue(Write, 100) }, 2},
		"late news":                  {func(c *channel) Need { return c.overdue(News, 100) }, 2},
		"many repairs":               {func(c *channel) Need { return c.backlog(30 * time.Second) }, 4},
	} {
		for seed := range uint64(10) {
			c := newChannel(seed, make([]Grade, 6)...).inARow().meet()
			c.stations[0].State([]Need{tc.need(c)})
			c.run(3 * c.stations[0].Period())
			for hops := 1; hops < len(c.stations); hops++ {
				if got := c.makesRoom(hops); got != (hops <= tc.hops) {
					t.Errorf("%s, seed %d: after %d hops, making room is %t", name, seed, hops, got)
				}
			}
			c.stations[0].State(nil)
			c.run(10 * time.Second)
			for hops := range c.stations {
				if c.makesRoom(hops) {
					t.Errorf("%s, seed %d: it outlasts its cause after %d hops", name, seed, hops)
				}
			}
		}
	}
}

func TestOthersGiveUpWhatANeedAsksForAndNoMore(t *testing.T) {
	for _, frames := range []int{5, 40, 100} {
		c := newChannel(1, 0, 0, worthy).inARow().meet()
		c.run(10 * time.Second)
		undisturbed := c.shares(8 * time.Second)[2]
		c.stations[0].State([]Need{c.overdue(Write, frames)})
		for !c.makesRoom(1) {
			c.run(tick)
		}
		c.stations[0].State(nil)
		given := time.Duration((undisturbed - c.shares(8 * time.Second)[2]) * float64(8*time.Second))
		if asked := time.Duration(frames) * c.stations[0].frameTime; given < asked*9/10 || given > asked*3/2+time.Second/2 {
			t.Errorf("for %v of air, a sender two hops away gave up %v", asked, given)
		}
	}
}

func TestWhatSitsOutForANeedTwoHopsAwayKeepsAFloor(t *testing.T) {
	const length = 32 * time.Second
	for _, tc := range []struct {
		need, sending Grade
		least, most   float64
	}{
		{dueRepair, worthy, 0.0078, 0.024},
		{Write, worthy, 0.0078, 0.024},
		{News - 1, Write, 0.0875, 0.15},
		{News - 1, Note, 0.85, 1},
		{News - 1, dueRepair, 0.85, 1},
		{Precaution + 4, Precaution + 3, 0.85, 1},
	} {
		c := newChannel(1, 0, 0, tc.sending).inARow().meet()
		c.stations[0].State([]Need{c.overdue(tc.need, 10_000)})
		c.run(2 * time.Second)
		if share := c.shares(length)[2]; share < tc.least || share > tc.most {
			t.Errorf("beside a need of grade %d, grade %d took %.3f of the air", tc.need, tc.sending, share)
		}
	}
}

func TestAPrecautionYieldsToAMuchHeavierOneTwoHopsAway(t *testing.T) {
	c := newChannel(1, 0, 0, PrecautionGrade(12*time.Second)).inARow().meet()
	c.stations[0].State([]Need{c.overdue(PrecautionGrade(30*time.Second), 10_000)})
	c.run(2 * time.Second)
	if share := c.shares(8 * time.Second)[2]; share > 0.1 {
		t.Errorf("it took %.3f of the air", share)
	}
}

func TestAPrecautionThatEndsGivesTheAirBack(t *testing.T) {
	c := newChannel(1, 0, 0).inARow().meet()
	c.stations[0].State([]Need{c.overdue(PrecautionGrade(30*time.Second), 10_000)})
	if c.run(2 * time.Second); !c.makesRoom(1) {
		t.Fatal("no room is made for it")
	}
	c.stations[0].State(nil)
	if c.run(3 * c.stations[0].Period()); c.makesRoom(1) {
		t.Error("the air is still left empty")
	}
}

func TestLargeWritesAreRefusedBesideEndangeredRepairsButKeepAFloor(t *testing.T) {
	const length, wait = 64 * time.Second, 5 * time.Second
	for _, hops := range []int{1, 2} {
		c := newChannel(1, make([]Grade, hops+1)...).inARow().meet()
		repairer, writer := c.stations[0], c.stations[hops]
		repairer.State([]Need{c.overdue(News-1, 10_000)})
		repairer.grade = News - 1
		for end := c.now + length; c.now < end; c.run(writer.frameTime) {
			if writer.State(nil); !writer.Admits(c.now, 3, wait) {
				t.Fatal("a note was refused")
			}
			if writer.left <= 0 {
				if writer.grade = 0; writer.Admits(c.now, piecesEach, wait) {
					writer.grade, writer.once = WriteGrade(piecesEach), true
					writer.left = piecesEach
				}
			}
		}
		repairs, writes := repairer.share(length), writer.share(length)
		if repairs < 0.75 || writes < 0.012 || writes > 0.04 {
			t.Errorf("%d hops apart, repairs got %.2f of the air and writes %.2f", hops, repairs, writes)
		}
	}
}

func TestAWriteIsRefusedIfThoseAheadLeaveItNoTime(t *testing.T) {
	c := newChannel(1, make([]Grade, 6)...).meet()
	late := c.stations[0]
	for _, s := range c.stations[1:] {
		s.State([]Need{c.overdue(Write, ownerFrames)})
	}
	if c.run(time.Second); late.Admits(c.now, 30, 5*time.Second) || !late.Admits(c.now, 30, 30*time.Second) {
		t.Errorf("behind %d frames, only the write with the longer wait should be begun", late.ahead(c.now, Write))
	}
	for _, s := range c.stations {
		s.State(nil)
	}
	if c.run(3 * time.Second); !late.Admits(c.now, 200, 5*time.Second) {
		t.Error("a write is refused after the others have ended")
	}
}

func TestWhatHasADeadlineLeavesLateNewsItsShareAndNoMore(t *testing.T) {
	for _, sending := range []Grade{Urgent, dueRepair, News - 1, Write, Note} {
		c := newChannel(1, 0, 0, sending).inARow().meet()
		c.stations[0].State([]Need{c.overdue(News, 2)})
		c.run(2 * time.Second)
		if share := c.shares(32 * time.Second)[2]; share < 0.65 || share > 0.76 {
			t.Errorf("two hops from late news, grade %d took %.3f of the air", sending, share)
		}
	}
}

func TestNewsHasAPlaceInARadioThatOtherFramesFill(t *testing.T) {
	s := New(0, 1, rate, false, seeded(1))
	for now := time.Duration(0); now < time.Second; now += tick {
		for s.Queue(now, false) {
		}
		if frames, _ := s.NewsRoom(now); frames != 1 || !s.Queue(now, true) {
			t.Fatalf("at %v news has room for %d frames, or its frame was dropped", now, frames)
		}
		s.Left(now, s.Queued())
	}
}
