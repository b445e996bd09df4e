package presence

import "time"

// A base has word of thousands of devices and dozens of links, and hardly any of that word changes in a second.
// So the table is gone over once for all links, and each then looks only at the devices that have changed.

// surveyEvery is well within the time between a link's words.
const surveyEvery = time.Second

// gist is all of a device that decides whether a far end is told of it.
type gist struct {
	heardAt, lostAt       time.Duration
	session, disk         uint32
	changedIn             uint32 // the survey that last found a change
	silence               Silence
	alarms                Signs
	exposed, near, sought bool
}

// survey follows the changes of the table's list.
type survey struct {
	number uint32
	nextAt time.Duration
	gists  []gist
	retold map[*device]bool // by a far end, since the last survey. Its word may be older than it was taken to have
}

func (t *Table) surveyAfar(now time.Duration) {
	s := &t.survey
	if s.number > 0 && now < s.nextAt {
		return
	}
	s.number, s.nextAt = s.number+1, now+surveyEvery
	s.gists = append(s.gists, make([]gist, len(t.list)-len(s.gists))...)
	for at, d := range t.list {
		g := t.gistOf(now, d)
		if g.changedIn = s.gists[at].changedIn; g != s.gists[at] || s.retold[d] {
			g.changedIn = s.number
			s.gists[at] = g
		}
	}
	s.retold = nil
}

func (s *survey) noteRetold(d *device) {
	if s.retold == nil {
		s.retold = map[*device]bool{}
	}
	s.retold[d] = true
}

func (t *Table) gistOf(now time.Duration, d *device) gist {
	return gist{
		heardAt: d.heardAt, lostAt: d.lostAt, session: d.session, disk: d.disk, silence: t.Silence(now, d.id), alarms: d.vitals.Alarms(),
		exposed: d.vitals.OnlyHere > 0, near: t.Near(d.id), sought: d.lostLately(now) || now < t.farWord(d.id).soughtUntil,
	}
}
