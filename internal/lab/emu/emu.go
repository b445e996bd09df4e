package emu

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/scenario"
)

// Config says what to play, and which share of it.
type Config struct {
	Scenario *scenario.Scenario
	Program  string // the cairn binary
	Mixed    string // another build of it for every second device, if not empty
	Policy   string
	Plain    bool
	MayStop  bool // an early end does not make the run void
	Idle     bool // send no operations, record nothing, and last until the context ends

	Out      string
	Data     string // where the devices' folders go; by default inside Out
	KeepData bool

	Part, Parts int
	Hub         string // HOST:PORT, if there are several parts
	BareHub     bool   // part 0 has no devices, so that its machine is free for the air
	Secret      string // needed unless the hub is on loopback

	Progress io.Writer
	Watcher  Watcher // may be nil
}

// Watcher follows a run from the hub. Its methods must return at once, and Op is called beside the others.
type Watcher interface {
	// Started is called when every device answers.
	Started(*district.District, Cluster, Switch)
	Op(record.Op)
	Fault(record.Fault)
	Holds(device, item int, change core.Holding)
	Sent(device, frameBytes int)
}

// Switch kills or starts a device of part 0, as the faults kill and start do.
type Switch func(device int, on bool) error

// Check reports what is wrong with the choice of scenario, part, hub and secret.
func (c *Config) Check() error {
	for _, f := range c.Scenario.Faults {
		if f.Kind.SimOnly() {
			return fmt.Errorf("the fault %s needs a fake disk or air: play this scenario with `cairn lab sim`", f.Kind)
		}
	}
	if c.Mixed != "" {
		if _, err := exec.LookPath(c.Mixed); err != nil {
			return fmt.Errorf("--mixed needs a built cairn: %w", err)
		}
	}
	switch {
	case c.Scenario.SyncMs > 0:
		return errors.New("sync_ms needs a fake disk: play this scenario with `cairn lab sim`")
	case c.Scenario.Radio.UnicastBitsPerS > 0 && !c.Idle:
		return errors.New("a run over a mesh cannot be scored in real time: play this scenario with `cairn lab sim` or `cairn lab up`")
	case c.Parts < 1 || c.Part < 0 || c.Part >= c.Parts:
		return fmt.Errorf("there is no part %d of %d: parts are numbered from 0", c.Part, c.Parts)
	case c.Parts > c.Scenario.Devices():
		return fmt.Errorf("%d devices cannot be shared among %d parts", c.Scenario.Devices(), c.Parts)
	case (c.Parts > 1) != (c.Hub != ""):
		return errors.New("--hub and a --part of several go together")
	case c.Parts == 1 && c.BareHub:
		return errors.New("--bare-hub needs a --part of several")
	case c.Parts == 1:
		return nil
	}
	_, loopback, err := listenAddress(c.Hub)
	if err == nil && !loopback && len(c.Secret) < minSecretBytes {
		return fmt.Errorf("a hub beyond loopback needs --secret-file, with the same secret of %d bytes or more on every machine", minSecretBytes)
	}
	return err
}

func (c *Config) dataRoot() string {
	if c.Data != "" {
		return c.Data
	}
	return filepath.Join(c.Out, "data")
}

func (c *Config) partFolder() string { return filepath.Join(c.dataRoot(), fmt.Sprint("part-", c.Part)) }

func (c *Config) terms() (t terms, err error) {
	t = terms{Protocol: protocol, Parts: c.Parts, BareHub: c.BareHub, Policy: c.Policy, Plain: c.Plain, Idle: c.Idle}
	if c.Parts > 1 {
		t.ScenarioHash, err = c.Scenario.Hash()
	}
	return t, err
}

func (c *Config) say(format string, args ...any) { fmt.Fprintf(c.Progress, format+"\n", args...) }

// ErrInterrupted is returned by a run whose context ended before it had anything to report.
var ErrInterrupted = errors.New("interrupted")

// Play plays one part of a run, and leaves no process behind. Part 0 returns the
// report unless the run is idle; an error beside it says what else went wrong.
// If ctx ends first, part 0 ends the run early and any other part leaves it.
func Play(ctx context.Context, c Config) (*report.Report, error) {
	if err := c.Check(); err != nil {
		return nil, err
	}
	// The folder is locked first: a second run must not touch the first one's records.
	folder, err := openFolder(&c)
	if err != nil {
		if !errors.Is(err, syscall.EWOULDBLOCK) { // or this part is playing already
			GiveUp(ctx, &c, err)
		}
		return nil, err
	}
	defer folder.close()
	d, err := district.New(c.Scenario)
	if err != nil {
		return nil, err
	}
	agreed, err := c.terms()
	if err != nil {
		return nil, err
	}
	p := newPart(&c, d, folder, agreed)
	if c.Part != 0 {
		return nil, p.playRemote(ctx)
	}
	return playWithHub(ctx, p)
}

func playWithHub(ctx context.Context, p *part) (*report.Report, error) {
	// When ctx ends the hub winds the run down, for which the part must live on.
	running, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	h, err := newHub(p.Config, p.district, p.terms, p.flip)
	if err != nil {
		return nil, err
	}
	if p.Parts > 1 {
		listener, err := listenForParts(p.Config)
		if err != nil {
			return nil, h.abandon(err)
		}
		defer listener.Close()
		go h.accept(running, listener)
	}
	hubEnd, partEnd := net.Pipe()
	go h.greet(running, newLink(hubEnd, false))
	var local sync.WaitGroup
	local.Go(func() {
		if err := p.playLocal(running, newLink(partEnd, false)); err != nil {
			stop(err)
		}
	})
	if err = h.play(running, ctx.Done()); err != nil {
		stop(err)
		partEnd.Close()
		local.Wait()
		return nil, h.abandon(err)
	}
	// Checking the records and deleting the data folders both take a while, and overlap.
	r, err := h.finish()
	local.Wait()
	return r, errors.Join(err, context.Cause(running))
}
