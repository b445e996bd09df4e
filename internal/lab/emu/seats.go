package emu

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
)

const (
	// tickBacklog is how many ticks may wait for a part before it counts as dead.
	tickBacklog = int(2 * silenceLimit / medium.Tick)
	// maxCallers bounds the connections that have not yet said which part they are.
	maxCallers = 64
)

// seat is the hub's knowledge of one part, across that part's restarts.
type seat struct {
	number int
	share
	lateTicks int       // those over the limit of a valid run
	lostAt    record.Ms // when it was last heard before its latest death
	visit
}

// visit is what lasts for one connection. It is zero while the part is absent.
type visit struct {
	link       *link
	ticks      chan *tick
	heardAt    time.Duration // on the hub's clock
	startsIn   time.Duration
	ready      bool
	from       record.Ms // it answers for the operations from this time on
	floorsSent int
	done       bool
}

// call is a connection that has said hello.
type call struct {
	link  *link
	hello hello
}

// message is news from a part, or the reason why there will be no more.
type message struct {
	seat *seat
	link *link
	news *news
	err  error
}

// accept passes on the parts that call, until the listener is closed.
func (h *hub) accept(ctx context.Context, listener net.Listener) {
	callers := make(chan struct{}, maxCallers)
	for {
		callers <- struct{}{}
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer func() { <-callers }()
			h.greet(ctx, newLink(conn, true))
		}()
	}
}

func (h *hub) greet(ctx context.Context, l *link) {
	c := call{link: l}
	if err := l.receive(&c.hello); err != nil {
		l.close()
		return
	}
	if c.hello.Path != nil && c.hello.Terms == h.terms {
		h.paths.take(ctx, *c.hello.Path, l.conn)
		return
	}
	select {
	case h.calls <- c:
	case <-ctx.Done():
		l.close()
	}
}

// admit returns an error if the run cannot begin.
func (h *hub) admit(ctx context.Context, c call) error {
	if c.hello.GivesUp != "" && c.hello.Terms == h.terms {
		c.link.close()
		if !h.begun() {
			return fmt.Errorf("part %d cannot start: %s", c.hello.Part, c.hello.GivesUp)
		}
		h.say("part %d has given up: %s", c.hello.Part, c.hello.GivesUp)
		return nil
	}
	w := h.welcome(c.hello)
	if w.Refusal != "" {
		if !w.Taken {
			h.say("refused a part: %s", w.Refusal)
		}
		go func() {
			defer c.link.close()
			_ = c.link.send(w) // the caller may have gone, which changes nothing
		}()
		return nil
	}
	s := h.seats[c.hello.Part]
	s.visit = visit{link: c.link, ticks: make(chan *tick, tickBacklog), heardAt: h.clock()}
	go writeTicks(c.link, w, s.share, s.ticks)
	go h.readNews(ctx, s, c.link)
	if c.link.remote {
		h.say("part %d has joined with devices %d to %d, which are %s to %s", s.number, s.first, s.end-1, h.district.NameOf(s.first), h.district.NameOf(s.end-1))
	}
	return nil
}

func (h *hub) welcome(hi hello) welcome {
	switch {
	case hi.Terms != h.terms:
		return welcome{Refusal: fmt.Sprintf("the hub plays %+v, and the part %+v; give every part the same scenario and flags", h.terms, hi.Terms)}
	case hi.Part < 0 || hi.Part >= len(h.seats):
		return welcome{Refusal: fmt.Sprintf("there is no part %d", hi.Part)}
	case h.over:
		return welcome{Refusal: "the run has ended"}
	case h.seats[hi.Part].link != nil:
		return welcome{Refusal: fmt.Sprintf("part %d is already running", hi.Part), Taken: true}
	}
	return welcome{Run: h.run, Rejoin: h.schedule.Zero != 0, Played: slices.Clone(h.played)}
}

// writeTicks keeps a slow connection from holding up the air.
func writeTicks(l *link, w welcome, devices share, ticks <-chan *tick) {
	var s sorter
	err := l.send(w)
	for t := range ticks {
		if t.air != nil {
			s.fill(t, t.air.air, devices)
			t.air.release()
		}
		if err == nil {
			err = l.send(t)
		}
	}
	l.close()
}

func (h *hub) readNews(ctx context.Context, s *seat, l *link) {
	for {
		m := message{seat: s, link: l, news: new(news)}
		m.err = l.receive(m.news)
		select {
		case h.inbox <- m:
		case <-ctx.Done():
			return
		}
		if m.err != nil {
			return
		}
	}
}

// vacate frees a seat. Unless the part had finished, its devices count as
// crashed from the moment that it was last heard.
func (h *hub) vacate(s *seat, why error) {
	close(s.ticks)
	s.link.close()
	last := s.visit
	s.visit = visit{done: last.done}
	if last.done {
		return
	}
	h.say("part %d is lost (%v); its devices count as crashed until it is started again", s.number, why)
	s.lostAt = record.MsOf(max(last.heardAt-h.schedule.Zero, 0))
	for device := s.first; device < s.end; device++ {
		if h.air.pids[device] != 0 {
			h.fault(record.Fault{At: s.lostAt, Kind: record.Kill, Device: int32(device)}, 0)
		}
	}
}

func (h *hub) allSeats(are func(*seat) bool) bool {
	return !slices.ContainsFunc(h.seats, func(s *seat) bool { return !are(s) })
}
