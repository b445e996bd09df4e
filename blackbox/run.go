package blackbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const labStartLimit = 10 * time.Minute

var labBehind = regexp.MustCompile(`the lab is (\d+) s behind`)

// Config sizes a run.
type Config struct {
	Binary      string // the built cairn
	Mixed       string // another build for every second device, if not empty
	Folder      string // empty; gets the scenario, the lab's output and its log
	Crews       int    // of 16 devices; harbor has 40
	Seed        uint64
	Load        time.Duration // of requests and faults, before the calm
	BudgetBytes int64
	District    bool   // the whole district has the writes and faults of 64 devices, instead of every 64 having them
	Written     bool   // harbor's items are written through the product first, instead of being laid on two disks by the lab
	Mesh        string // if not empty, the radios route by themselves with this rate of unicast, and the nodes run with --mesh

	drill, sites bool
}

// cluster is the lab's cluster.json.
type cluster struct {
	StartedUnixMs int64 `json:"started_unix_ms"`
	Devices       []struct{ Name, URL, Data string }
}

// Run plays one run on `cairn lab up` and returns its record.
func Run(c Config) (*Record, error) {
	scenario, out := filepath.Join(c.Folder, "scenario"), filepath.Join(c.Folder, "lab")
	p, err := makePlan(c, scenario)
	if err != nil {
		return nil, err
	}
	logPath := filepath.Join(c.Folder, "lab.log")
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	lab := exec.Command(c.Binary, "lab", "up", scenario, "--out", out)
	if c.Mixed != "" {
		lab.Args = append(lab.Args, "--mixed", c.Mixed)
	}
	lab.Stdout, lab.Stderr = log, log
	lab.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // a test that times out leaves nothing running
	if err := lab.Start(); err != nil {
		return nil, err
	}
	var exit error
	exited := make(chan struct{})
	go func() { exit = lab.Wait(); close(exited) }()

	devices, err := awaitCluster(filepath.Join(out, "cluster.json"), exited)
	if err == nil {
		err = p.play(devices)
	}
	_ = lab.Process.Signal(syscall.SIGTERM) // fails only if the lab has ended, which exit tells
	<-exited
	said, unread := os.ReadFile(logPath)
	if err = errors.Join(err, exit, unread); err != nil {
		return nil, fmt.Errorf("lab up: %w\n%s", err, said)
	}
	for _, found := range labBehind.FindAllSubmatch(said, -1) {
		seconds, _ := strconv.Atoi(string(found[1])) // they are digits
		p.LabBehindS = append(p.LabBehindS, seconds)
	}
	slices.SortStableFunc(p.Exchanges, func(a, b *Exchange) int { return cmp.Compare(a.Sent, b.Sent) })
	return p.Record, nil
}

func awaitCluster(path string, exited <-chan struct{}) (c cluster, err error) {
	for limit := time.After(labStartLimit); ; {
		if text, err := os.ReadFile(path); err == nil {
			return c, json.Unmarshal(text, &c)
		}
		select {
		case <-exited:
			return c, errors.New("it ended before its devices answered")
		case <-limit:
			return c, errors.New("its devices did not answer in time")
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// play sends every step at its time, without waiting for earlier answers, and then audits.
func (p *plan) play(lab cluster) error {
	var urls, folders []string
	for _, d := range lab.Devices {
		p.Devices, urls, folders = append(p.Devices, d.Name), append(urls, d.URL), append(folders, d.Data)
	}
	c := newClient(p.Record, urls, lab.StartedUnixMs)
	defer c.http.CloseIdleConnections()
	a := &author{client: c, stop: p.stop, bodies: map[int][]byte{}, savedKey: map[int]string{}, savedPlace: map[int]string{}, open: map[int]int{}}
	for _, w := range p.written {
		a.bodies[w.request.Item] = nil
	}
	first := a.survey()
	if late := c.now() - p.loadAt; late > 0 {
		return fmt.Errorf("the survey ended %d ms into the load: the machine is too slow or too busy", late)
	}
	var open sync.WaitGroup
	for device := range urls {
		open.Go(func() { c.pollCopies(device, p.AuditAt) })
		if device%watchersEvery == 0 {
			open.Go(func() { c.watchNotes(device, p.AuditAt) })
		}
	}
	for _, device := range p.keepers {
		c.keep(device, http.MethodPut)
	}
	for _, s := range p.steps {
		c.sleepUntil(s.at)
		open.Go(func() {
			switch {
			case s.act != nil:
				s.act(c)
			case s.request.Kind == kindWrite:
				a.play(s)
			default:
				c.read(&s.request)
			}
		})
	}
	open.Wait()
	err := p.listFiles(folders)
	if len(c.sought) > 0 {
		c.findBytes(folders)
	}
	c.audit(p, first)
	return err
}
