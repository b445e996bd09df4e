package tak

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// stallTimeout ends a connection that takes nothing. The client connects again, and is brought up to date.
const stallTimeout = 30 * time.Second

// maxArrived is the most that Linux lets wait in a socket, by default.
const maxArrived = 6 << 20

// session is one client's connection.
type session struct {
	server   *Server
	conn     net.Conn
	stopping context.Context
	rest     *bytes.Reader // what had arrived at the stop, once that has come
	card     event         // as this session has last shared it
	offer    func(*entry)  // sends it when its package has come; nil if none are served
	wake     chan struct{} // its names or its clock have changed
	renamed  chan struct{} // its names have, for its chat
	chat     recent
	began    time.Time
	memory   memory
	receipts receipts
	fastest  fastestClock
	position atomic.Pointer[entry] // its last report of itself that has had one
	isBusy   atomic.Bool           // with an event

	mu        sync.Mutex
	names     []string // its uid and callsign, once it has reported itself
	isGateway bool     // it passes on others' reports too
	clock     clock
	shown     map[shownKey]shown
}

// newSession has no connection for the events that a stop has left.
func (s *Server) newSession(stopping context.Context, conn net.Conn) *session {
	c := &session{server: s, conn: conn, stopping: stopping, wake: make(chan struct{}, 1), renamed: make(chan struct{}, 1), shown: map[shownKey]shown{}}
	c.began, c.memory.subjects = time.Now(), map[string]map[string]lesson{}
	return c
}

// attend takes all that has arrived from a client, even if that has gone or stopping has ended. Once ctx has, it leaves the rest for the next start.
func (s *Server) attend(ctx, stopping context.Context, conn net.Conn) {
	c := s.newSession(stopping, conn)
	defer context.AfterFunc(ctx, c.hangUp)()
	ctx, stop := context.WithCancel(ctx)
	c.receipts.socket = c.socket()
	defer c.receipts.end()
	defer context.AfterFunc(stopping, func() { c.socket().CloseRead() })()
	s.sessions.Add(1)
	defer s.sessions.Add(-1)
	s.open.Store(c, nil)
	defer s.open.Delete(c)
	defer s.attached.Delete(c)
	nudge(s.joined)

	var senders sync.WaitGroup
	defer senders.Wait()
	defer conn.Close()
	defer stop()
	if _, err := conn.Read(nil); err != nil { // which is that of its handshake
		s.report(stopping, fmt.Errorf("%s is refused: %w", conn.RemoteAddr(), err))
		return
	}
	if s.Packages != nil {
		c.offer = func(e *entry) { // one whose package is here goes in its order
			if s.offerIfHere(ctx, c, e) != nil {
				senders.Go(func() { s.offer(ctx, c, e) })
			}
		}
	}
	senders.Go(func() {
		if c.awaitStart(ctx) {
			senders.Go(func() { c.followChat(ctx) })
			if c.awaitPicture(ctx) {
				c.follow(ctx)
			}
		}
	})
	var left []event
	defer func() { s.leaveUnstored(c.withWriter(left)) }()
	for e, err := range cot.Events(c.opened()) {
		if err == nil {
			c.isBusy.Store(true)
			if err = ctx.Err(); err == nil {
				err = s.take(ctx, c, e.Clone())
			}
			if err != nil && ctx.Err() != nil {
				left, err = append(left, e), nil
			}
		}
		c.isBusy.Store(false)
		if err != nil && e.Element == nil {
			c.complain(ctx, "An event", err)
		} else if err != nil {
			c.complain(ctx, fmt.Sprintf("The event %.80q", e.Get("uid")), err)
		}
	}
}

// receive takes all that has arrived at once when the server stops. Linux goes on accepting bytes, so a feed could put the stop off for ever.
func (c *session) receive(p []byte) (int, error) {
	if c.rest == nil && c.stopping.Err() != nil {
		arrived, _ := io.ReadAll(io.LimitReader(c.conn, maxArrived)) // an error is its end too
		c.rest = bytes.NewReader(arrived)
	}
	if c.rest != nil {
		return c.rest.Read(p)
	}
	return c.conn.Read(p)
}

func nudge(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (c *session) socket() *net.TCPConn {
	if secure, is := c.conn.(*tls.Conn); is {
		return secure.NetConn().(*net.TCPConn)
	}
	return c.conn.(*net.TCPConn)
}

// send is safe beside others, since a connection writes each call's bytes whole.
// A failure ends the connection, but only once what has arrived has been read.
func (c *session) send(e event) error { return c.write(e.Bytes()) }

func (c *session) write(events []byte) error {
	if len(events) == 0 {
		return nil
	}
	c.conn.SetWriteDeadline(time.Now().Add(stallTimeout))
	_, err := c.conn.Write(events)
	if err != nil {
		c.hangUp()
	}
	return err
}

func (c *session) hangUp() {
	c.receipts.end()
	c.socket().CloseWrite()
	c.socket().CloseRead()
}

func (c *session) knownAs() []string {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.names
}

// writer returns the uid of the one who has written what the session sends, or "".
func (c *session) writer() string {
	if c == nil {
		return ""
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.names == nil || c.isGateway {
		return ""
	}
	return c.names[0]
}

// wordOf returns an event that has come at that time as a word of this client.
func (s *Server) wordOf(c *session, e event, came time.Time) cot.Word {
	word := cot.WordOf(e, s.self, c.writer())
	if c == nil {
		return word
	}
	if c.writer() != "" {
		// A date that neither clock has reached is from before the client's was put back, so nothing says when the word was made.
		if ahead := word.At.Sub(c.fastest.get().shows(came)); ahead <= clockSlack || isTimely(word.At, came) {
			word = word.MadeAt(came.Add(min(ahead, 0)), came)
		}
		return word
	}
	if secure, is := c.conn.(*tls.Conn); is {
		return word.FromHolderOf(secure.ConnectionState().PeerCertificates[0].Subject.CommonName)
	}
	return word
}

// introduce reports whether a contact is the client itself: the first that it names. A gateway passes on others' too,
// and its first may be anybody's, unless that has no position. It is sent what is for that one all the same.
func (c *session) introduce(contact event) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.names != nil && c.names[0] != contact.Get("uid") {
		c.isGateway = true
		return false
	}
	c.fastest.set(contact.Moment("time"))
	c.names = []string{contact.Get("uid"), contact.Find("detail/contact", "callsign")}
	nudge(c.wake)
	nudge(c.renamed)
	return !c.isGateway || !hasPlace(contact)
}
