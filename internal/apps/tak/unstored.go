package tak

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// A service manager kills a node that stops slowly, and each event takes a write of its own. So what a stop has had no time for
// goes to one file for each client, and is stored after the next start. Nothing then shows what its client had seen, so an edit of another's word becomes a dispute.

// unstoredTag marks a message that is older than its log's age says, and the report that says whose a file's events are.
const unstoredTag = "__cairn_unstored"

// withWriter puts that report ahead of a session's events, so that they still replace their client's own earlier words.
func (c *session) withWriter(events []event) []event {
	if len(events) == 0 || c.writer() == "" {
		return events
	}
	report := cot.New(c.writer(), "a-f-G-U-C", time.Now())
	cot.SetAttrs(report.Detail("contact"), "callsign", c.knownAs()[1], "endpoint", "*:-1:stcp")
	report.Detail(unstoredTag)
	return append([]event{report}, events...)
}

func (s *Server) unstoredDir() string { return filepath.Join(s.DataDir, "tak-unstored") }

// keepUnstored returns once the events are on the disk.
func (s *Server) keepUnstored(events []event) error {
	if len(events) == 0 {
		return nil
	}
	if err := os.MkdirAll(s.unstoredDir(), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(s.unstoredDir(), rand.Text()), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	var text []byte
	for _, e := range events {
		text = append(text, e.Bytes()...)
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close(), syncFolder(s.unstoredDir()), syncFolder(s.DataDir))
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// leaveUnstored tells the log of a failure, since that is the last place for the events.
func (s *Server) leaveUnstored(events []event) bool {
	err := s.keepUnstored(events)
	if err != nil {
		for _, e := range events {
			s.report(context.Background(), fmt.Errorf("%.2000q is lost in the stop: %w", e.Bytes(), err))
		}
	}
	return err == nil
}

// unstoredFiles is for the start, before any of this run's is among them.
func (s *Server) unstoredFiles(ctx context.Context) (paths []string) {
	files, err := os.ReadDir(s.unstoredDir())
	if !errors.Is(err, fs.ErrNotExist) {
		s.report(ctx, err)
	}
	for _, file := range files {
		paths = append(paths, filepath.Join(s.unstoredDir(), file.Name()))
	}
	return paths
}

// storeUnstored takes a file's events as from one client. What the device refuses waits for the next start.
func (s *Server) storeUnstored(ctx context.Context, path string) error {
	chatIsStored := sync.OnceFunc(s.chat.unstored.Done)
	defer chatIsStored()
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	c := s.newSession(ctx, nil)
	var chat, others, left []event
	for e, err := range cot.Events(bytes.NewReader(text)) {
		switch {
		case err != nil || e.IsForServer() || e.IsEcho():
		case e.IsContact() && e.FindElement("detail/"+unstoredTag) != nil:
			e.SetMoment("time", time.Now())
			c.introduce(e)
		case e.IsContact() || e.IsTrack() && e.Moment("stale").Before(time.Now()): // it would pass for a present position
		case isChat(e):
			if chat = append(chat, e); !isReceipt(e) {
				e.Detail(unstoredTag)
			}
		default:
			others = append(others, e)
		}
	}
	for i, e := range slices.Concat(chat, others) {
		if i == len(chat) {
			chatIsStored()
		}
		if err = ctx.Err(); err == nil {
			err = s.take(ctx, c, e.Clone())
		}
		if s.report(ctx, err); err != nil {
			left = append(left, e)
		}
	}
	if !s.leaveUnstored(c.withWriter(left)) {
		return nil
	}
	return os.Remove(path)
}
