//go:build linux

package main

import (
	"bytes"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// The lab's commands print through these, so that none of their steps needs a display of its own.
var (
	labPulse       = &pulse{log: os.Stderr}
	labOut, labLog = pulsedWriter{labPulse, os.Stdout}, pulsedWriter{labPulse, os.Stderr}
)

func init() {
	labCommand.SetOut(labOut)
	labCommand.SetErr(labLog)
}

func startPulse() { labPulse.start(inForeground(os.Stderr)) }
func stopPulse()  { labPulse.stop() }

// pulse shows that a command is at work whenever it has printed nothing for a moment.
// A log gets that only until the command's first line.
type pulse struct {
	log io.Writer

	mu      sync.Mutex
	repeats bool
	hide    func() // nil unless it is showing, or about to
}

func (p *pulse) start(repeats bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.repeats = repeats
	p.show()
}

func (p *pulse) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.repeats = false
	p.clear()
}

func (p *pulse) show() { p.hide = showWaiting(p.log, func() string { return "Running" }) }

func (p *pulse) clear() {
	if p.hide != nil {
		p.hide()
		p.hide = nil
	}
}

type pulsedWriter struct {
	*pulse
	to io.Writer
}

func (w pulsedWriter) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clear()
	n, err := w.to.Write(text)
	if w.repeats && bytes.HasSuffix(text, []byte("\n")) {
		w.show()
	}
	return n, err
}

// inForeground reports whether file is a terminal that no other job is using.
func inForeground(file *os.File) bool {
	group, err := unix.IoctlGetInt(int(file.Fd()), unix.TIOCGPGRP)
	return err == nil && group == unix.Getpgrp()
}
