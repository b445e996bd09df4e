package history

import "slices"

// troubles are further events. Each set is played with all the usual ones, since all sets together would be too many.
var troubles = map[string]func(*world) []event{
	"wrong times":         wrongTimes,
	"clocks set back":     clocksSetBack,
	"news and conditions": newsAndConditions,
	"unconfirmed writes":  unconfirmedWrites,
	"days and restarts":   daysAndRestarts,
}

func wrongTimes(w *world) []event {
	if w.losses == 0 || w.wrongAges {
		return nil
	}
	return []event{{"reverse the holder's times", (*world).reverseTimes}}
}

func clocksSetBack(w *world) []event {
	if !slices.ContainsFunc(w.holder().saved, func(s Saved) bool { return s.Trust != SetBack }) {
		return nil
	}
	return []event{{"set the holder's clock back", (*world).setBack}}
}

func newsAndConditions(w *world) (events []event) {
	if w.holder().top().Version > w.owner.news.Version {
		events = append(events, event{"hear the news", func(w *world) { w.owner.hear(w.holder().top()) }})
	}
	if w.owner.news.Version != 0 {
		events = append(events, event{"write if it matches", func(w *world) {
			n := w.newWrite()
			w.writes[n].ifMatch = w.owner.news.Version
			w.save(n, Undated)
		}})
	}
	return events
}

func unconfirmedWrites(w *world) []event {
	if w.pending.Commit != nil {
		return []event{{"lose the pending body", func(w *world) {
			truth := &w.writes[w.pending.Mark-1]
			truth.stage, truth.version, w.pending = Dropped, w.pending.Version, Saved{}
		}}}
	}
	return []event{
		{"sign a write and lose touch", func(w *world) { w.pending = w.admit(w.newWrite(), Undated, 0) }},
		{"put a write off", func(w *world) {
			truth := &w.writes[w.newWrite()]
			truth.stage, truth.over = PutOff, w.owner.news.Version
		}},
	}
}

func daysAndRestarts(w *world) (events []event) {
	if w.now < RepeatFor {
		events = append(events, event{"let a day pass", func(w *world) {
			w.now += RepeatFor
			for n := range w.writes {
				w.writes[n].final = true
			}
		}})
	}
	if w.lastSigned != 0 {
		events = append(events, event{"restart", (*world).restart})
	}
	return events
}
