package emu

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/radio"
	"example.com/cairn/internal/radio/stream"
)

// maxLoggedLines bounds what one process can put in the log.
const maxLoggedLines = 2000

// device is one device of a part, across its processes.
type device struct {
	part   *part
	number int
	name   string
	port   port

	faulting sync.Mutex // held while a fault is played

	mu      sync.Mutex
	process *process // nil while it is stopped
	skew    time.Duration
}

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

func (d *device) home() string         { return filepath.Join(d.part.folder.path, d.name) }
func (d *device) identityFile() string { return filepath.Join(d.home(), "identity") }
func (d *device) data() string         { return filepath.Join(d.home(), "data") }
func (d *device) snapshot() string     { return filepath.Join(d.home(), "snapshot") }
func (d *device) url() string          { return "http://" + d.port.address() }

func (d *device) current() *process {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.process
}

func (d *device) describe() Device {
	described := Device{Name: d.name, URL: d.url(), Data: d.data(), Part: d.part.Part}
	if p := d.current(); p != nil {
		described.Pid = p.command.Process.Pid
	}
	return described
}

// record tells the hub of a fault that takes effect now.
func (d *device) record(kind string, arg float64, pid int) {
	fault := record.Fault{At: d.part.clock.stamp(), Kind: kind, Device: int32(d.number), Arg: arg}
	d.part.outbox.add(func(n *news) { n.Events = append(n.Events, event{Device: d.number, Fault: fault, Pid: pid}) })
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
		u := usage{d.number, time.Since(p.born), cpuOf(used), p.private, used.Oublock * blockBytes}
		d.part.outbox.add(func(n *news) { n.Usage = append(n.Usage, u) })
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		d.part.outbox.fail(fmt.Errorf("%s failed with %v: %q; see %s", d.name, err, first, d.part.launcher.log.Name()))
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

// connect gives the device's process its stream, if the stream is that process's.
func (d *device) connect(port *stream.Port, pid int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.process
	if p == nil || p.ended || p.stream != nil || p.command.Process.Pid != pid {
		return false
	}
	p.stream = port
	close(p.connected)
	go d.listen(p)
	return true
}

// listen passes what a node sends on to the hub.
func (d *device) listen(p *process) {
	defer close(p.drained)
	defer p.stream.Close()
	for {
		out, err := p.stream.Receive()
		if err != nil {
			return
		}
		at := max(d.part.clock.at(out.At), 0)
		d.part.outbox.add(func(n *news) {
			for _, frame := range out.Frames {
				if len(frame.Bytes) > 0 {
					n.Events = append(n.Events, event{Device: d.number, Frame: frame.Bytes, Purpose: frame.Purpose})
				}
			}
			if len(out.Holdings) > 0 || out.Regroups > 0 {
				n.Claims = append(n.Claims, claim{at, d.number, out.Holdings, out.Regroups})
			}
		})
	}
}

// deliver passes a tick to the process with this pid. It never waits, and what
// a paused or dead process would have heard is lost.
func (d *device) deliver(pid int, in radio.Input) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.process
	if p == nil || p.stream == nil || p.command.Process.Pid != pid {
		return
	}
	if p.paused {
		if in = (radio.Input{Left: in.Left, Skew: in.Skew}); in.Left == 0 {
			return
		}
	}
	in.Skew += d.skew
	_ = p.stream.Send(in) // fails only as the process ends, which follow reports
}

func (d *device) wallSkew() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.part.clock.skew() + d.skew
}

func (d *device) setSkew(skew time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.skew = skew
	if p := d.process; p != nil && p.stream != nil {
		_ = p.stream.Send(radio.Input{Skew: d.part.clock.skew() + skew}) // as in deliver
	}
}

// measure notes how much private memory the device has now.
func (d *device) measure() {
	if p := d.current(); p != nil {
		private := privateBytes(p.command.Process.Pid)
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
