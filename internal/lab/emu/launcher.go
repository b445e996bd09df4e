package emu

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/device/radio/stream"
	"example.com/cairn/internal/lab/medium"
)

const (
	nodeNiceness = 5 // a third of the weight of one of the lab's threads
	maxNiceness  = 19
)

// launcher starts node processes, and gives each its stream when it connects.
type launcher struct {
	part     *part
	listener *net.UnixListener
	log      *os.File
	launches chan launch
}

type launch struct {
	command *exec.Cmd
	started chan error
}

func newLauncher(p *part, rejoin bool) (l *launcher, err error) {
	l = &launcher{part: p, launches: make(chan launch)}
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if !rejoin {
		flags |= os.O_TRUNC
	}
	if l.log, err = os.OpenFile(filepath.Join(p.Out, fmt.Sprintf("devices-%d.log", p.Part)), flags, 0o644); err != nil {
		return nil, err
	}
	// An abstract socket leaves no file behind, and its name is short whatever the folders are called.
	if l.listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: "@cairn-lab-" + rand.Text()}); err != nil {
		return nil, errors.Join(err, l.log.Close())
	}
	go l.parent()
	go l.accept()
	return l, nil
}

// close must come after every process has gone.
func (l *launcher) close() error {
	close(l.launches)
	return errors.Join(l.listener.Close(), l.log.Close())
}

func (l *launcher) command(d *device) *exec.Cmd {
	c := l.part.Config
	program := c.Program
	if c.Mixed != "" && d.number%2 == 1 {
		program = c.Mixed
	}
	command := exec.Command(program, "node", "--identity", d.identityFile(), "--data", d.data(),
		"--listen", d.port.Address(), "--lab-radio", l.listener.Addr().String(),
		"--battery=", "--policy", c.Policy, "--plain="+strconv.FormatBool(c.Plain),
		"--copy-budget", fmt.Sprint(c.Scenario.Device(d.number).CopyBudgetBytes), "--bit-rate", fmt.Sprint(c.Scenario.Radio.BitsPerS))
	command.Args = append(command.Args, d.linkFlags()...)
	if c.Scenario.Radio.UnicastBitsPerS > 0 && !c.Scenario.Device(d.number).NoRadio {
		command.Args = append(command.Args, "--mesh", medium.AddressOf(d.number).String())
	}
	// With a worker for every core, a thousand runtimes would run the machine out of threads. A base that has a machine has its cores.
	if !c.isBase(d.number) || len(l.part.devices) > 1 {
		command.Env = append(os.Environ(), "GOMAXPROCS=1")
	}
	// The kernel kills the node, even a paused one, if the lab dies. Ctrl-C reaches the lab alone.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command
}

func (l *launcher) start(command *exec.Cmd) error {
	started := make(chan error)
	l.launches <- launch{command, started}
	return <-started
}

// parent starts every process from one thread that outlives them all, since
// Pdeathsig fires when the starting thread ends.
func (l *launcher) parent() {
	runtime.LockOSThread()
	// The processes inherit this. A node that is woken must not preempt the courier
	// with the others' frames, nor hundreds of them crowd out the hub.
	scheduling, err := unix.SchedGetAttr(0, 0)
	if err == nil {
		niceness := min(scheduling.Nice+nodeNiceness, maxNiceness)
		// A run of thousands has its machines to itself, so the nodes give way only to the lab. When they are all busy, ticks still come on time.
		if l.part.BareHub {
			niceness = maxNiceness
		}
		err = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: niceness}, 0)
	}
	if err != nil {
		l.part.outbox.note("ticks may be late on a busy machine: %v", err)
	}
	for next := range l.launches {
		next.started <- next.command.Start()
	}
}

func (l *launcher) accept() {
	for {
		conn, err := l.listener.AcceptUnix()
		if err != nil {
			if !errors.Is(err, net.ErrClosed) {
				l.part.stop(fmt.Errorf("give a device its radio: %w", err))
			}
			return
		}
		go l.greet(conn)
	}
}

// greet accepts only the lab's own processes: any user can reach an abstract socket.
func (l *launcher) greet(conn *net.UnixConn) {
	pid := peerPid(conn)
	port, err := stream.Greet(conn, func(name string) time.Duration {
		if d := l.part.named[name]; d != nil {
			return d.wallSkew()
		}
		return 0
	})
	if err != nil {
		return
	}
	if d := l.part.named[port.Device]; d == nil || !d.connect(port, pid) {
		port.Close()
	}
}

// peerPid returns the process at the other end, or 0.
func peerPid(conn *net.UnixConn) (pid int) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) {
		if peer, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
			pid = int(peer.Pid)
		}
	})
	return pid
}
