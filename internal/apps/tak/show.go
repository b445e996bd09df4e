package tak

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/nap"
)

// grace is the time in which a body follows its news, and news follows other news. Only what lasts longer is worth a person's look.
const grace = 3 * time.Second

// firstWord is how long a new client is sent nothing, at the least, so that what it has kept waiting is not taken for an answer.
const firstWord = 250 * time.Millisecond

type shownKey struct {
	picture *picture
	subject string
}

// shown is what a client has of a subject.
type shown struct {
	entry   *entry
	at      time.Time // as it was dated for the client
	clock   clock
	caveat  caveat
	differs bool      // the client has sent something else since
	wasSent bool      // something, in this session
	renew   time.Time // when the same has to be sent again, if ever

	troubled time.Time // since when it has been outdated or disputed
	told     string    // the uid of the notice of that
	toldAt   time.Time
	toldFull string // the device that it named as having a full feed
}

// awaitStart waits until the client may be sent anything, and reports whether it is still there.
func (c *session) awaitStart(ctx context.Context) bool {
	for nap.For(ctx, firstWord) && c.isBusy.Load() && time.Since(c.began) < grace {
	}
	return ctx.Err() == nil
}

// awaitPicture sends only emergencies until all is loaded, or the client would be sent words that others have replaced.
func (c *session) awaitPicture(ctx context.Context) bool {
	for {
		select {
		case <-c.server.loaded:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(alarmsEvery):
		}
		for key := range c.server.alarms.Range {
			if c.show(shownKey{c.server.shared, key.(string)}, c.knownAs(), c.itsClock()) != nil {
				return false
			}
		}
	}
}

// follow sends all of the pictures that is for this client, and then what changes.
func (c *session) follow(ctx context.Context) {
	pictures := []*picture{c.server.shared, c.server.passing}
	var sent [2]uint64
	var changed [2]<-chan struct{}
	var names []string
	var clock clock
	look := time.NewTicker(time.Second)
	defer look.Stop()
	var due []shownKey
	for {
		if newNames, newClock := c.knownAs(), c.itsClock(); !slices.Equal(names, newNames) || clock != newClock {
			names, clock, sent = newNames, newClock, [2]uint64{}
		}
		for i, p := range pictures {
			var subjects []string
			subjects, sent[i], changed[i] = p.since(sent[i])
			for _, subject := range inOrder(p, subjects) {
				due = append(due, shownKey{p, subject})
			}
		}
		for _, key := range due {
			if c.show(key, names, clock) != nil {
				return
			}
		}
		due = nil
		select {
		case <-ctx.Done():
			return
		case <-changed[0]:
		case <-changed[1]:
		case <-c.wake:
		case <-look.C:
			due = c.due()
		}
	}
}

// inOrder sorts subjects by their times, as chat needs.
func inOrder(p *picture, subjects []string) []string {
	times := map[string]time.Time{}
	for _, subject := range subjects {
		times[subject] = p.records(subject).lastTime()
	}
	slices.SortStableFunc(subjects, func(a, b string) int { return times[a].Compare(times[b]) })
	return subjects
}

// due returns the subjects that time alone has changed.
func (c *session) due() (keys []shownKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for key, was := range c.shown {
		if was.needsRenewal(now) || !was.troubled.IsZero() {
			keys = append(keys, key)
		}
	}
	return keys
}

func (was shown) needsRenewal(now time.Time) bool { return !was.renew.IsZero() && now.After(was.renew) }

// show brings the client up to date on one subject.
func (c *session) show(key shownKey, names []string, clock clock) error {
	c.chat.mu.Lock()
	defer c.chat.mu.Unlock()
	c.mu.Lock() // the view is taken under it, or it could be older than what has sets
	v, was := key.picture.view(key.subject, names), c.shown[key]
	trouble, isTroubled := noticeOf(v, clock)
	if !isTroubled && !v.isOutdated() {
		was.troubled, was.told = time.Time{}, ""
	} else if was.troubled.IsZero() {
		was.troubled = v.changed
	}
	lasts := time.Since(was.troubled) >= grace
	e, isSent := v.shown, false
	var out event
	if e != nil && (lasts || !v.isOutdated()) && !e.isCard && !(e.IsContact() && slices.Contains(names, e.subject)) {
		out, isSent = was.update(v, names, clock, lasts)
		if isSent && key.picture == c.server.shared {
			out, isSent = c.besideLogs(e, out, clock)
		}
	}
	var events []byte
	isOffer := isSent && e.offered() != "" && c.offer != nil
	if isSent && !isOffer {
		events = out.Bytes()
	}
	if isTroubled && lasts && was.told != trouble.Get("uid") && (!v.isOfOneFeed() || was.toldFull != v.fullFeed() || time.Since(was.toldAt) >= feedNoticeEvery) {
		was.told, was.toldAt, events = trouble.Get("uid"), time.Now(), append(events, clock.told(trouble).Bytes()...)
		was.toldFull = v.fullFeed()
	}
	isTold := isTroubled && was.told == trouble.Get("uid")
	if key.picture == c.server.shared { // ahead of the sending, which the client may answer at once
		receipt := c.receipts.expect(len(events))
		defer c.receipts.sent(receipt)
		c.teach(v, was.entry, isTold, receipt)
	}
	c.shown[key] = was
	c.mu.Unlock()

	if isOffer {
		c.offer(e)
	}
	return c.write(events)
}

// besideLogs returns what is sent for a word of the picture, since a log may have the same message, or another of its uid.
func (c *session) besideLogs(e *entry, out event, clock clock) (_ event, needed bool) {
	if !isChat(e.event) {
		return out, !e.IsDeletion() || c.chat.passDeletion(e)
	}
	sent, needed := c.chat.pass(e, mention{code: codeOf(e.event), at: e.word.At}, func(log itemID) bool { return log == itemID{} })
	if sent != e {
		out = clock.served(sent, time.Time{})
	}
	return out, needed
}

// teach notes the words that the client has once a receipt is in. It is sent no repeat, but has that from the moment when it would have been.
func (c *session) teach(v view, shown *entry, isTold bool, receipt *receipt) {
	var has []cot.Word
	if isTold {
		has = slices.DeleteFunc(slices.Clone(v.standing), record.isAwaited).words()
	}
	if shown != nil {
		has = append(has, shown.word)
	}
	words := slices.DeleteFunc(v.all.words(), func(w cot.Word) bool {
		return !slices.ContainsFunc(has, func(had cot.Word) bool { return had.Content() == w.Content() })
	})
	c.memory.learn(v.subject, v.all.words(), words, func(l *lesson) { l.sent = cmp.Or(l.sent, receipt) })
}

// update returns the event to send, if the client needs one.
func (was *shown) update(v view, names []string, clock clock, troubleLasts bool) (_ event, needed bool) {
	e, old, now := v.shown, was.entry, time.Now()
	isTrack, mark := e.word.Kind == cot.Track, caveat{}
	if troubleLasts {
		mark = caveatOf(v)
	}
	isSameWord := old != nil && old.word.Says == e.word.Says && old.word.At.Equal(e.word.At)
	saysTheSame := isSameWord || old != nil && old.word.Says == e.word.Says && !isTrack && !was.differs
	clockMatters := isTrack && (clock.ahead-was.clock.ahead).Abs() > clockSlack || clock.ahead-was.clock.ahead > cot.StandsFor/4
	switch {
	case saysTheSame && mark == was.caveat && !was.needsRenewal(now) && (!clockMatters || e.word.Kind == cot.Message || e.word.Kind == cot.Ending):
		return event{}, false
	case old != nil && !old.isFor(names) && old.word.At.After(e.word.At): // it has that under its last callsign
		return event{}, false
	case e.hasLapsed() && !e.IsContact() && (old == nil || old.hasLapsed() && was.renew.IsZero()):
		return event{}, false
	}
	// A client ignores an event that is dated below the one that it has.
	least := was.at.Add(time.Millisecond)
	if v.last.After(e.word.At) && !e.isDevices || e.word.IsRemoved() {
		least = later(least, v.last.Add(time.Millisecond))
	}
	out := clock.served(e, least)
	mark.addTo(out, e.hasLabel())
	was.entry, was.at, was.clock, was.caveat, was.differs, was.renew = e, out.Moment("time"), clock, mark, false, renewal(e, clock)
	was.wasSent = true
	return out, true
}

// renewal is before a marker goes stale. For a track it is when that lapses, if the client's clock may not show it.
func renewal(e *entry, clock clock) time.Time {
	switch earliest, latest := clock.madeAt(e); {
	case e.word.Kind == cot.Marker || e.word.Kind == cot.Emergency:
		return time.Now().Add(cot.StandsFor / 2)
	case e.word.Kind == cot.Track && !e.hasLapsed() && latest.Sub(earliest) > clockSlack:
		return e.made.Add(e.word.Holds)
	}
	return time.Time{}
}

// has notes what the client has sent itself. It gets that back if it was last sent something else, which may have crossed its word.
func (c *session) has(e *entry, needsItBack bool) {
	if c == nil || e.isCard {
		return
	}
	clock := c.itsClock()
	c.mu.Lock()
	defer c.mu.Unlock()
	key := shownKey{c.server.shared, keyOf(e.subject)}
	was := c.shown[key]
	was.told, was.toldAt = "", time.Time{} // so it hears if that has settled nothing
	c.memory.learn(key.subject, key.picture.records(key.subject).words(), []cot.Word{e.word}, func(l *lesson) { l.isOwn = true })
	mayHaveCrossed := was.wasSent && e.word.Kind != cot.Track && (was.entry == nil || was.entry.word.Says != e.word.Says)
	switch {
	case !e.isFor(c.names):
		was.differs, was.renew = true, time.Time{}
	case needsItBack || mayHaveCrossed || was.caveat != caveat{}: // which it may still show
		was.entry = nil
	default:
		was.entry, was.at, was.clock, was.caveat, was.differs, was.renew = e, later(was.at, e.word.At), clock, caveat{}, false, time.Time{}
	}
	c.shown[key] = was
}
