package fieldtest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/longtest"
)

// patience is how long anything may take. It guards against hangs, and is no measure of speed.
const patience = 90 * time.Second

var namespaces atomic.Int32

// field is a bridge that plays the air, in a namespace of its own.
type field struct {
	testing.TB
	dir string
	air string
}

func newField(t testing.TB, programs ...string) *field {
	if !longtest.Wanted() || os.Geteuid() != 0 {
		t.Skip("needs root and CAIRN_LONG=1")
	}
	for _, program := range append(programs, "ip", "nft") {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	f := &field{TB: t, dir: t.TempDir()}
	// Static, as it is released. Linked with C, each thread takes 8 MB of a limit on memory.
	f.run("env", "CGO_ENABLED=0", "go", "build", "-o", f.path("cairn"), "example.com/cairn/cmd/cairn")
	f.air = f.namespace()
	f.run("ip", "-n", f.air, "link", "add", "name", "air", "up", "type", "bridge")
	return f
}

func (f *field) path(name string) string { return filepath.Join(f.dir, name) }

func (f *field) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *field) feed(input string, command ...string) string {
	f.Helper()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.CombinedOutput()
	if err != nil {
		f.Fatalf("%q: %v\n%s", command, err, output)
	}
	return string(output)
}

func (f *field) run(command ...string) string { f.Helper(); return f.feed("", command...) }

func (f *field) namespace() string {
	name := fmt.Sprintf("cairn-test-%d-%d", os.Getpid(), namespaces.Add(1))
	f.run("ip", "netns", "add", name)
	f.Cleanup(func() { f.run("ip", "netns", "delete", name) })
	f.run("ip", "-n", name, "link", "set", "dev", "lo", "up")
	return name
}

// connect lets each pair of devices hear one another, and nobody else.
func (f *field) connect(lossPercent int, pairs ...[2]string) {
	rules := "flush ruleset\ntable bridge air {\nchain carry {\ntype filter hook forward priority 0; policy drop;\n"
	rules += fmt.Sprintf("udp dport 7440 numgen random mod 100 < %d drop\n", lossPercent)
	for _, pair := range pairs {
		rules += fmt.Sprintf("iifname %[1]q oifname %[2]q accept\niifname %[2]q oifname %[1]q accept\n", pair[0], pair[1])
	}
	f.feed(rules+"}\n}\n", "ip", "netns", "exec", f.air, "nft", "-f", "-")
}

func (f *field) eventually(what string, holds func() bool) {
	f.Helper()
	began := time.Now()
	for !holds() {
		if time.Since(began) > patience {
			f.Fatalf("never: %s", what)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// device is a namespace with one interface on the air, and a node.
type device struct {
	*field
	name, namespace string
	radio           []string // the flags that name its network
	node            *exec.Cmd
	client          http.Client
}

func (f *field) addDevice(name, incident string) *device {
	d := f.enroll(name, incident)
	d.startNode()
	return d
}

func (f *field) enroll(name, incident string) *device {
	if _, err := os.Stat(f.path(incident)); err != nil {
		f.run(f.path("cairn"), "incident", "new", incident, "--out", f.path(incident))
	}
	f.run(f.path("cairn"), "enroll", name, "--incident", f.path(incident), "--out", f.path(name+".id"))
	d := &device{field: f, name: name, namespace: f.namespace(), radio: []string{"--interface", "radio0"}}
	d.client = http.Client{Timeout: patience, Transport: &http.Transport{DialContext: d.dial, DisableKeepAlives: true}}
	d.plugIn()
	return d
}

func (d *device) nodeCommand() []string {
	return append([]string{d.path("cairn"), "node", "--identity", d.path(d.name + ".id"), "--data", d.path(d.name + ".data")}, d.radio...)
}

// startNode starts it with every default, under another program if one is given.
func (d *device) startNode(under ...string) {
	d.node = d.start(append(under, d.nodeCommand()...)...)
	d.eventually(d.name+" answers", func() bool { return d.status().Device == d.name })
}

// pause returns once every thread of the node has stopped. The signal alone may leave it time to answer a neighbour.
func (d *device) pause() {
	d.check(d.node.Process.Signal(syscall.SIGSTOP))
	d.check(unix.Waitid(unix.P_PID, d.node.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
}

func (d *device) plugIn() {
	d.run("ip", "-n", d.air, "link", "add", "name", d.name, "up", "master", "air", "type", "veth", "peer", "name", "radio0", "netns", d.namespace)
	d.link("set", "dev", "radio0", "up")
}

func (d *device) link(args ...string) {
	d.run(append([]string{"ip", "-n", d.namespace, "link"}, args...)...)
}

// start runs a program in the device's namespace until the test ends.
func (d *device) start(command ...string) *exec.Cmd {
	cmd := exec.CommandContext(d.Context(), "ip", append([]string{"netns", "exec", d.namespace}, command...)...)
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 10 * time.Second
	// A paused program in the group of the shell that started the tests is hung up on when that shell ends.
	// Outside it Ctrl-C no longer reaches the program, so it dies with this thread, which the test keeps.
	runtime.LockOSThread()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	d.check(cmd.Start())
	d.Cleanup(func() {
		if err := cmd.Wait(); d.Failed() || cmd == d.node && !cmd.ProcessState.Success() {
			d.Errorf("%q: %v\n%s", command, err, &output)
		}
	})
	return cmd
}

// dial connects from inside the device's namespace.
func (d *device) dial(_ context.Context, network, address string) (conn net.Conn, err error) {
	namespace, err := os.Open("/run/netns/" + d.namespace)
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // and never unlocked, so that the thread ends with the goroutine
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			conn, err = net.Dial(network, address)
		}
	}()
	<-done
	return conn, err
}

// fetch returns status 0 if nobody answers.
func (d *device) fetch(method, url, body string) (status int, answer string) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	d.check(err)
	response, err := d.client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	d.check(err)
	return response.StatusCode, string(text)
}

func (d *device) call(method, path, body string) (status int, answer string) {
	return d.fetch(method, "http://"+schema.DefaultAddress+path, body)
}

// status is zero if the node does not answer.
func (d *device) status() (status schema.Status) {
	if code, answer := d.call("GET", "/v1/status", ""); code == http.StatusOK {
		d.check(json.Unmarshal([]byte(answer), &status))
	}
	return status
}

// saves waits long, since an unconfirmed write that is sent again without a key is saved twice.
func (d *device) saves(name, body string) {
	d.Helper()
	d.eventually(d.name+" saves "+name, func() bool {
		status, _ := d.call("PUT", "/v1/items/me/"+name+"?wait=1m", body)
		return status == http.StatusOK || status == http.StatusCreated
	})
}

func (d *device) reads(item, body string) {
	d.Helper()
	d.eventually(d.name+" reads "+item, func() bool {
		status, answer := d.call("GET", "/v1/items/"+item+"?min=0", "")
		return status == http.StatusOK && answer == body
	})
}
