package tak

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"slices"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"
)

// stallTimeout ends a connection that takes nothing. The client connects again, and is brought up to date.
const stallTimeout = 30 * time.Second

// session is one client's connection.
type session struct {
	conn  net.Conn
	card  event        // as this session has last shared it
	offer func(*entry) // sends it when its package has come; nil if none are served

	mu    sync.Mutex
	names []string      // its uid and callsign, once it has reported itself
	named chan struct{} // those have changed
}

func (s *Server) attend(ctx context.Context, conn net.Conn) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() { conn.Close() })
	c := &session{conn: conn, named: make(chan struct{}, 1)}
	s.sessions.Add(1)
	defer s.sessions.Add(-1)
	defer s.attached.Delete(c)
	nudge(s.joined)

	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	conn.SetReadDeadline(time.Now().Add(stallTimeout)) // a stranger keeps no place by never ending its handshake
	if _, err := conn.Read(nil); err != nil {
		s.report(ctx, fmt.Errorf("%s is refused: %w", conn.RemoteAddr(), err))
		return
	}
	conn.SetReadDeadline(time.Time{})
	if s.Packages != nil {
		c.offer = func(e *entry) { senders.Go(func() { s.offer(ctx, c, e) }) }
	}
	senders.Go(func() { c.follow(ctx, s.shared, c.named) })
	senders.Go(func() { c.follow(ctx, s.positions, nil) })
	for e, err := range events(conn) {
		if err == nil {
			err = s.take(ctx, c, e)
		}
		if err != nil && e.Element == nil {
			c.send(complaint("An event", err).text())
		} else if err != nil {
			c.send(complaint(fmt.Sprintf("The event %.80q", e.attr("uid")), err).text())
		}
	}
}

func nudge(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// events gives a stream's events until it ends. A bad one spoils no other.
func events(stream io.Reader) iter.Seq2[event, error] {
	return func(yield func(event, error) bool) {
		// Any site's page can make a browser post to a port on loopback, with events as the body.
		buffered := bufio.NewReader(stream)
		if first, err := buffered.Peek(1); err != nil {
			return
		} else if first[0] < utf8.RuneSelf && unicode.IsLetter(rune(first[0])) {
			yield(event{}, errors.New("the stream is not one of XML"))
			return
		}
		tooLong := false
		scanner := bufio.NewScanner(buffered)
		scanner.Buffer(nil, 2*maxEventBytes)
		scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
			if at := bytes.Index(data, []byte(eventEnd)); at >= 0 {
				return at + len(eventEnd), data[:at+len(eventEnd)], nil
			}
			if len(data) > maxEventBytes {
				tooLong = true
				return len(data) - len(eventEnd), nil, nil
			}
			return 0, nil, nil
		})
		for scanner.Scan() {
			e, err := event{}, errTooLong
			if !tooLong {
				e, err = parse(scanner.Bytes())
			}
			if tooLong = false; !yield(e, err) {
				return
			}
		}
	}
}

// send is safe beside others, since a connection writes each call's bytes whole.
func (c *session) send(text []byte) {
	c.conn.SetWriteDeadline(time.Now().Add(stallTimeout))
	if _, err := c.conn.Write(text); err != nil {
		c.conn.Close()
	}
}

// follow sends all of a picture that is for this client, and then its changes.
func (c *session) follow(ctx context.Context, p *picture, named <-chan struct{}) {
	var sent uint64
	var known []string
	for {
		names := c.knownAs()
		if !slices.Equal(names, known) { // what waited for it by name can go now
			waiting, _, _ := p.since(0)
			c.sendAll(slices.DeleteFunc(waiting, func(e *entry) bool { return e.isFor(known) || !e.isFor(names) }), names)
		}
		entries, last, changed := p.since(sent)
		c.sendAll(entries, names)
		sent, known = last, names
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-named:
		}
	}
}

func (c *session) sendAll(entries []*entry, names []string) {
	for _, e := range entries {
		isItself := e.isContact() && slices.Contains(names, e.subject)
		switch {
		case e.from == c || e.isCard || isItself || !e.isFor(names):
		case e.offered() != "" && c.offer != nil:
			c.offer(e)
		default:
			c.send(e.served(time.Now()))
		}
	}
}

func (e *entry) isFor(names []string) bool {
	return len(e.addressees) == 0 || slices.ContainsFunc(e.addressees, func(name string) bool { return slices.Contains(names, name) })
}

func (c *session) knownAs() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.names
}

// introduce reports whether a contact is the client itself: the first that it names. A gateway passes on others' too.
func (c *session) introduce(contact event) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.names != nil && c.names[0] != contact.attr("uid") {
		return false
	}
	c.names = []string{contact.attr("uid"), contact.find("detail/contact", "callsign")}
	nudge(c.named)
	return true
}

func complaint(what string, problem error) event {
	return notice(rand.Text(), fmt.Sprintf("%s was not shared: %.300v.", what, problem))
}

// notice is a chat message, since the stream has no other way to tell a person that something has failed.
func notice(id, text string) event {
	const room, sender = "All Chat Rooms", "Cairn"
	e := newEvent("GeoChat."+sender+"."+room+"."+id, "b-t-f", time.Now())
	chat := setAttrs(e.detail("__chat"), "id", room, "chatroom", room, "senderCallsign", sender, "messageId", id)
	setAttrs(chat.CreateElement("chatgrp"), "id", room, "uid0", sender, "uid1", room)
	setAttrs(e.detail("remarks"), "to", room, "time", e.attr("time")).SetText(text)
	e.markAsSent()
	return e
}
