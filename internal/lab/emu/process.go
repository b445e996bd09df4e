package emu

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"example.com/cairn/internal/device/radio/stream"
	"example.com/cairn/internal/lab/machine"
	"example.com/cairn/internal/lab/record"
)

// maxLoggedLines bounds what one process can put in the log.
const maxLoggedLines = 2000

// process is one life of a device. The device's mutex guards its fields.
type process struct {
	command   *exec.Cmd
	born      time.Time
	stream    *stream.Port // nil until the node has connected
	connected chan struct{}
	drained   chan struct{} // all that it wrote to its stream is in the outbox
	gone      chan struct{}
	paused    bool
	killed    bool
	ended     bool
	private   int64 // the most seen
}

// start returns once the device's node has its radio, or has ended. A running device is left alone.
func (d *device) start(ctx context.Context) error {
	p, err := d.spawn()
	if err != nil {
		return fmt.Errorf("start %s: %w", d.name, err)
	}
	select {
	case <-p.connected:
	case <-p.gone:
	case <-ctx.Done():
	}
	return nil
}

func (d *device) spawn() (*process, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.process != nil {
		return d.process, nil
	}
	command := d.part.launcher.command(d)
	stderr, err := command.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := d.part.launcher.start(command); err != nil {
		return nil, err
	}
	d.process = &process{
		command: command, born: time.Now(),
		connected: make(chan struct{}), drained: make(chan struct{}), gone: make(chan struct{}),
	}
	d.record(record.Start, 0, command.Process.Pid)
	go d.follow(d.process, stderr)
	return d.process, nil
}

// follow sees a process to its end. It learns of that from the end of stderr,
// because Wait would tie up a thread for each of a thousand processes.
func (d *device) follow(p *process, stderr io.Reader) {
	defer close(p.gone)
	first := d.log(stderr)
	d.mu.Lock()
	p.ended = true
	d.mu.Unlock()
	if p.stream != nil {
		<-p.drained
	}
	err := p.command.Wait()

	d.mu.Lock()
	defer d.mu.Unlock()
	d.process = nil
	if !d.part.closing.Load() {
		d.record(record.Kill, 0, 0)
	}
	if state := p.command.ProcessState; state != nil {
		used := state.SysUsage().(*syscall.Rusage)
		u := usage{d.number, time.Since(p.born), cpuOf(used), p.private, int64(used.Oublock) * blockBytes}
		d.part.outbox.add(func(n *news) { n.Usage = append(n.Usage, u) })
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		d.part.outbox.fail(fmt.Errorf("%s failed with %v: %q; see %s", d.name, err, first, d.part.launcher.log.Name()))
	} else if !p.killed && !d.part.Idle && !d.part.MayStop && !d.part.closing.Load() {
		d.part.outbox.fail(fmt.Errorf("%s ended though the scenario did not stop it: %v", d.name, p.command.ProcessState))
	} else if !p.killed {
		d.part.outbox.note("%s was stopped from outside the lab", d.name)
	}
}

// log copies a process's stderr to the part's log, and returns the line most likely to say why it failed.
func (d *device) log(stderr io.Reader) (cause string) {
	lines := bufio.NewScanner(stderr)
	crashed := false
	for n := 0; n < maxLoggedLines && lines.Scan(); n++ {
		fmt.Fprintf(d.part.launcher.log, "%.3f %s: %s\n", d.part.clock.stamp().Seconds(), d.name, lines.Bytes())
		if !crashed {
			cause = lines.Text()
			crashed = strings.HasPrefix(cause, "panic: ") || strings.HasPrefix(cause, "fatal error: ")
		}
	}
	_, _ = io.Copy(io.Discard, stderr) // an error is the end too
	return cause
}

// measure notes how much private memory the device has now.
func (d *device) measure() {
	if p := d.current(); p != nil {
		private := machine.PrivateBytes(p.command.Process.Pid)
		d.mu.Lock()
		defer d.mu.Unlock()
		p.private = max(p.private, private)
	}
}

// signal returns the process that it was sent to, or nil if the device is stopped.
func (d *device) signal(signal syscall.Signal) *process {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.process
	if p == nil || p.command.Process.Signal(signal) != nil {
		return p
	}
	switch signal {
	case syscall.SIGKILL:
		p.killed = true
	case syscall.SIGSTOP:
		p.paused = true
		d.record(record.Pause, 0, 0)
	case syscall.SIGCONT:
		p.paused = false
		d.record(record.Resume, 0, 0)
	}
	return p
}

// kill returns once the device has no process.
func (d *device) kill() {
	d.measure()
	if p := d.signal(syscall.SIGKILL); p != nil {
		<-p.gone
	}
}
