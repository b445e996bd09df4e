package writing

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	sendingNotes = "sent/"
	// AtOnce is how far apart two requests may have arrived, and still be taken in either order.
	AtOnce = 2 * time.Second
)

// sendings are the durable stamps of the writes that this disk has met, from the first request until a later write is saved over them.
type sendings struct {
	*holding.Device
	run     int64
	Names   []string                   // oldest first
	undated map[string]undatedWrite    // by name
	latest  map[item.Key]time.Duration // that a first sending has been stamped with in this run
}

func sendingName(mark item.Mark) string { return sendingNotes + strconv.FormatUint(uint64(mark), 36) }

func loadSendings(d *holding.Device) *sendings {
	// Each start adds to the store's guess, and has that synced.
	ss, stamps := &sendings{Device: d, run: int64(d.Store.Guessed()) + 1, latest: map[item.Key]time.Duration{}}, map[string]history.Stamp{}
	ss.undated = map[string]undatedWrite{}
	for name, note := range d.Store.Notes(sendingNotes) {
		stamp, of := readStamp(note)
		if ss.Names, stamps[name] = append(ss.Names, name), stamp; of.mark != 0 {
			ss.undated[name] = of
		}
	}
	slices.SortStableFunc(ss.Names, func(a, b string) int {
		return cmp.Or(cmp.Compare(stamps[a].Run, stamps[b].Run), cmp.Compare(stamps[a].To, stamps[b].To))
	})
	return ss
}

// readStamp returns the zero Stamp for no note. Only an undated write's note names it.
func readStamp(note []byte) (s history.Stamp, of undatedWrite) {
	r := wire.NewReader(note)
	s.Run, s.Began, s.To = r.Int(), time.Duration(r.Int()), time.Duration(r.Int())
	s.From, s.Sending, s.Over = s.To-time.Duration(r.Int()), history.Sending(r.Byte()), holding.ReadVersion(&r)
	if r.More() {
		s.Slack = time.Duration(r.Int())
	}
	if r.More() {
		of = undatedWrite{item.Key(r.Fixed(8)), item.Mark(r.Fixed(8))}
	}
	if !r.OK() {
		return history.Stamp{}, undatedWrite{}
	}
	return s, of
}

func (ss *sendings) get(mark item.Mark) history.Stamp {
	s, _ := readStamp(ss.Store.Note(sendingName(mark)))
	return s
}

func (ss *sendings) put(key item.Key, mark item.Mark, s history.Stamp) {
	name := sendingName(mark)
	if ss.Store.Note(name) == nil {
		if ss.Names = append(ss.Names, name); len(ss.Names) > maxReceipts {
			ss.Store.SetNote(ss.Names[0], nil)
			delete(ss.undated, ss.Names[0])
			ss.Names = ss.Names[1:]
		}
	}
	var w wire.Writer
	for _, n := range []int64{s.Run, int64(s.Began), int64(s.To), int64(s.To - s.From)} {
		w.Int(n)
	}
	w.Byte(byte(s.Sending))
	holding.WriteVersion(&w, s.Over)
	w.Int(int64(s.Slack))
	if delete(ss.undated, name); s.Sending == history.Undated {
		ss.undated[name] = undatedWrite{key, mark}
		w.Fixed(uint64(key), 8)
		w.Fixed(uint64(mark), 8)
	}
	ss.Store.SetNote(name, w)
}

func (ss *sendings) Forget(mark item.Mark) {
	name := sendingName(mark)
	if at := slices.Index(ss.Names, name); at >= 0 {
		ss.Store.SetNote(name, nil)
		delete(ss.undated, name)
		ss.Names = slices.Delete(ss.Names, at, at+1)
	}
}

// noted returns the earliest stamp that a write's requests have left, whole or not. This request's own head only held its place until now.
func (ss *sendings) noted(w *write) (noted history.Stamp, ownHead bool) {
	head := ss.get(w.unreadMark())
	if ownHead = head.Run == ss.run && head.Widest().To == w.arrived; ownHead {
		head = history.Stamp{}
	}
	if noted = ss.get(w.Mark); w.Unread || noted.Run == 0 || head.CameBefore(noted) {
		noted = head
	}
	return noted, ownHead
}

// stampOf returns what a request shows by itself.
func (ss *sendings) stampOf(w *write) history.Stamp {
	s := history.Stamp{Span: history.Span{Run: ss.run, Began: ss.StartedAt}, Sending: w.sending(), Over: w.SentOver}
	switch {
	case s.Sending != history.Dated:
		at := max(w.arrived, ss.StartedAt)
		if latest, any := ss.latest[w.key]; any && !w.Abandoned && !w.Unread && at <= latest && latest < at+AtOnce {
			at = latest + 1
		}
		s.From, s.To = at, at
		if w.Abandoned && w.Multiplexed { // its client may have given it up at any time in the pause
			s.From = max(at-w.Paused, ss.StartedAt)
		}
	case w.Guessed:
		s.From, s.To = history.Unknown, w.arrived
	default:
		s.From, s.To, s.Slack = w.sentAt()-w.Paused, w.sentAt(), w.arrived-w.sentAt()
	}
	return s
}

// stamp gives a keyed write its place in the order: that of its earliest request, whichever is read first.
func (wr *Writer) stamp(w *write) {
	noted, ownHead := wr.Sendings.noted(w)
	isNew := noted.Run == 0 && !ownHead
	if w.Stamp.Run != 0 && !noted.Corrects(w.Stamp) && (w.Stamp.Sending != history.Dated || noted.Sending != history.First || noted.Run == 0) {
		noted = w.Stamp
	}
	if run := wr.Sendings.run; noted.Run > run || noted.Run == run && (noted.Began != wr.StartedAt || noted.To > wr.Now+AtOnce) {
		noted.Run = history.InheritedRun // the outbox has outlived the log that counted its runs
	}
	// A request may have been on its way for any time, so a repeat can show that the one which was noted came late.
	sentBefore := w.RepeatAfter > 0 && !w.Guessed && w.sentAt()+AtOnce < noted.From && noted.Run > 0 && wr.trustSince(noted.Run) != history.SetBack
	// After a pause, a repeat may be read before its first try, which tells the time better.
	firstTryIsLate := w.First && noted.Sending == history.Dated && noted.Run == wr.Sendings.run && w.arrived < noted.To+AtOnce
	cameBefore := !w.Retried && wr.Sendings.stampOf(w).CameBefore(noted)
	if w.Stamp = noted; noted.Run == 0 || sentBefore || firstTryIsLate || cameBefore {
		if sentBefore && noted.Run != wr.Sendings.run { // or the clock lost time while off, so either may be right
			w.Stamp.From, w.Stamp.Over = w.sentAt()-w.Paused, w.SentOver
		} else {
			w.Stamp = history.Stamp{}
			w.Stamp = wr.Sendings.stampOf(w)
		}
		if wr.factsOf(w).IsLater() {
			w.Stamp.Over = max(wr.Highest(w.key), w.SentOver)
		}
		if w.Stamp.Sending != history.Dated && !sentBefore {
			holding.SetBounded(wr.Sendings.latest, w.key, max(w.Stamp.To, wr.Sendings.latest[w.key]))
		}
	} else if w.RepeatAfter > 0 && !w.Guessed && noted.Run == wr.Sendings.run && noted.Sending != history.Dated {
		w.Stamp.From = min(max(noted.From, w.sentAt()-w.Paused), noted.To) // its date narrows a place that spans a pause
	} else if w.Guessed && noted.From != history.Unknown {
		w.timing = history.Timing{At: noted.To - w.keptAge(), Trust: cmp.Or(w.Trust, wr.trustSince(noted.Run))}
	}
	w.Stamp.Over, w.stampedNow = cmp.Or(w.Stamp.Over, w.SentOver), w.Stamp.Run == wr.Sendings.run
	// An earlier release left no stamp, but the write has gone through the same starts as what the disk had.
	if i, known := wr.Store.Find(w.key); known && w.Stamp.Run == history.InheritedRun && w.Stamp.Over == 0 {
		if e := wr.Store.Entry(i); e.Version == wr.started[i] && e.SavedAt <= w.timing.At {
			w.Stamp.Over = e.Version
		}
	}
	if wr.Sendings.put(w.key, w.Mark, w.Stamp); ownHead && !w.Unread {
		wr.Sendings.Forget(w.unreadMark())
	}
	if isNew || sentBefore || cameBefore {
		wr.Store.Flush() // now, since it may wait for long, and after a crash nothing else need show that it is old
	}
	for _, other := range wr.Writes {
		if other.Mark == w.Mark && (firstTryIsLate || w.Stamp.Corrects(other.Stamp)) ||
			w.Unread && other.unreadMark() == w.Mark && w.Stamp.CameBefore(other.Stamp) {
			other.Stamp = w.Stamp
			wr.Sendings.put(other.key, other.Mark, w.Stamp)
		}
	}
}

// trustSince says what the time since a moment of some run rests on.
func (wr *Writer) trustSince(run int64) history.Trust {
	switch guess := store.Guess(wr.Sendings.run - run); {
	case guess == store.Measured:
		return history.Measured
	case guess.AtLeast():
		return history.SetBack
	}
	return history.WallClock
}

// stampOfHighest returns the stamp of an item's highest version, if that tells when it was first sent.
func (wr *Writer) stampOfHighest(key item.Key) (s history.Stamp) {
	list, highest := wr.lists.Of[key], wr.Highest(key)
	if at, listed := list.Search(highest); listed {
		s = wr.Sendings.get(list[at].Mark)
	}
	if s.Sending != history.First && !list.SignedHere(highest) { // this disk has only met a repeat of it
		return history.Stamp{}
	}
	return s
}

// Meet says what this disk knows of a write, and fixes its place in the order if that is new. It starts nothing.
func (wr *Writer) Meet(now time.Duration, r Request) Standing {
	wr.Now = now
	w := wr.NewWrite(r)
	switch signed, known := wr.receipts.get(w.receipt); {
	case known && signed.request != w.request && !w.Unread:
		return Standing{Result: Result{Outcome: KeyReused}, Signed: true}
	case known && signed.saved:
		return Standing{Result: Result{Outcome: Saved, Version: signed.version, Created: signed.created}, Signed: true}
	default:
		wr.stamp(w)
		return Standing{
			Stamp: w.Stamp, Timing: w.timing, Signed: known || wr.listed(w),
			Forgettable: w.sending() == history.Undated && wr.Now < wr.StartedAt+history.RepeatFor,
		}
	}
}
